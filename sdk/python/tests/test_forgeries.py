"""Nodes that lie, hang or drop their answers, in front of a real cluster."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import cuvane
from support.cluster import SECOND_PAYEES, wait_until
from support.servers import Reply, create_problem


@pytest.fixture
def open_proxied(open_wallet, proxies):
    """Without hedges, a call meets the proxies one at a time, starting with proxy 0."""
    return lambda business, **settings: open_wallet(business, **{"urls": proxies.urls, "hedge_delay": 60} | settings)


def test_refusal_that_no_node_proves_is_an_unknown_outcome(base_business, proxies, open_proxied):
    wallet = open_proxied(base_business)
    with pytest.raises(cuvane.RefusedError):
        wallet.pay("refused", payee=base_business.payee, amount="501")
    genuine = []
    proxies.intercept = lambda _index, _request, forward: genuine.append(forward()) or genuine[-1]
    wallet.get_payment("refused")
    wallet._target._api.session.timeout_ms = 3000
    # The receipt is valid for another request ID.
    proxies.intercept = lambda *_: Reply(422, genuine[-1].body | {"request_id": "order"}, genuine[-1].headers)
    for call in (
        lambda: wallet.pay("order", payee=base_business.payee, amount="501"),
        lambda: wallet.get_payment("order"),
    ):
        with pytest.raises(cuvane.OutcomeUnknownError, match="no valid receipt"):
            call()


def test_stored_transaction_needs_its_own_receipt(business, proxies, open_proxied):
    wallet = open_proxied(business)
    first, second = (wallet.pay(request_id, payee=business.payee, amount="1") for request_id in ("first", "second"))

    def intercept(index, _request, forward):
        reply = forward()
        if index == 0:
            reply.body |= {name: second.document[name] for name in ("transaction", "signature")}
        return reply

    proxies.intercept = intercept
    assert wallet.get_payment("first") == first


def test_signature_of_bytes_without_the_request_id_needs_a_receipt(business, proxies, open_proxied):
    wallet = open_proxied(business)
    first = wallet.pay("first", payee=business.payee, amount="1")
    forged = Reply(200, first.document | {"request_id": "second"})
    proxies.intercept = lambda index, _request, forward: forged if index == 0 else forward()
    with pytest.raises(cuvane.InvalidTransactionError, match="duplicate_transaction"):
        wallet.pay("second", payee=business.payee, amount="1", builder=lambda request: first.transaction)


@pytest.mark.parametrize(("status", "code"), [(403, "forbidden"), (400, "invalid_request"), (429, "quota_exceeded")])
def test_rejection_after_a_lost_answer_is_an_unknown_outcome(base_business, proxies, open_proxied, status, code):
    wallet = open_proxied(base_business)
    proxies.intercept = lambda index, _request, forward: create_problem(status, code) if index else forward() and None
    with pytest.raises(cuvane.OutcomeUnknownError, match=code):
        wallet.pay("order", payee=base_business.payee, amount="1")


def test_rejection_of_the_only_attempt_is_reported(base_business, proxies, open_proxied):
    wallet = open_proxied(base_business)
    proxies.intercept = lambda *_: Reply(429, create_problem(429, "quota_exceeded").body, {"Retry-After": "7"})
    with pytest.raises(cuvane.QuotaError) as quota:
        wallet.pay("order", payee=base_business.payee, amount="1")
    assert quota.value.retry_after == 7


@pytest.mark.parametrize(("status", "code"), [(409, "request_id_conflict"), (400, "transaction_rejected")])
def test_rejection_after_an_unproven_one_is_an_unknown_outcome(base_business, proxies, open_proxied, status, code):
    wallet, replies = open_proxied(base_business), [create_problem(403, "forbidden"), create_problem(status, code)]
    proxies.intercept = lambda _index, request, forward: replies.pop() if request.method == "PUT" else forward()
    with pytest.raises(cuvane.OutcomeUnknownError) as unknown:
        wallet.pay("order", payee=base_business.payee, amount="1")
    assert unknown.value.is_access_revoked


def test_forged_address_is_passed_over(business, proxies, open_proxied):
    def intercept(index, _request, forward):
        reply = forward()
        return Reply(200, reply.body | {"address": SECOND_PAYEES[business.chain]}) if index < 2 else reply

    proxies.intercept = intercept
    assert open_proxied(business).payer_address == business.send_call("GET")["address"]


def test_address_with_three_confirmations_is_withheld(base_business, proxies, open_proxied):
    def intercept(_index, _request, forward):
        reply = forward()
        del reply.body["address_proof"]["signatures"][3:]
        return reply

    proxies.intercept = intercept
    wallet = open_proxied(base_business)
    with pytest.raises(cuvane.UnconfirmedWalletError):
        _ = wallet.address


def test_call_is_hedged_past_two_silent_nodes(base_business, proxies, open_proxied, stack):
    wallet, silent_indexes, release = open_proxied(base_business, hedge_delay=0.4), [], threading.Event()
    stack.callback(release.set)

    def intercept(index, _request, forward):
        if len(silent_indexes) < 2:
            silent_indexes.append(index)
            release.wait()
        return forward()

    proxies.intercept = intercept
    assert wallet.pay("order", payee=base_business.payee, amount="1").status == "signed"
    assert len(set(silent_indexes)) == 2


def test_client_holds_one_connection_until_it_needs_another(base_business, proxies, open_proxied, monkeypatch):
    monkeypatch.setattr("cuvane._http._SPARE_IDLE_TIMEOUT_MS", 200)
    wallet = open_proxied(base_business)

    def list_connections():
        return [connection for server in proxies.servers for connection in list(server.connections)]

    wallet.pay("first", payee=base_business.payee, amount="1")
    wait_until("one connection remains", lambda: len(list_connections()) == 1)
    barrier = threading.Barrier(4, timeout=60)
    proxies.intercept = lambda _index, _request, forward: (barrier.wait(), forward())[1]
    with ThreadPoolExecutor(4) as executor:
        assert len(list(executor.map(lambda _: wallet.get_budget(), range(4)))) == 4
    wait_until("one connection remains", lambda: len(list_connections()) == 1)
    proxies.intercept, connections = lambda _index, _request, forward: forward(), list_connections()
    wallet.get_budget()
    assert list_connections() == connections


def test_payments_of_a_burst_are_built_only_when_they_can_be_sent(
    solana_business, proxies, open_proxied, stack, monkeypatch
):
    monkeypatch.setattr("cuvane._submission._MAX_CONCURRENT_SUBMISSIONS", 1)
    wallet, release, built_ids = open_proxied(solana_business), threading.Event(), []
    stack.callback(release.set)
    proxies.intercept = lambda _index, _request, forward: release.wait() and forward()
    builder = cuvane.SolanaTransfer(
        get_blockhash=lambda request: built_ids.append(request.request_id) or SECOND_PAYEES["solana"]
    )
    terms = {"payee": solana_business.payee, "amount": "1", "builder": builder}
    with ThreadPoolExecutor() as executor:
        first = executor.submit(wallet.pay, "first", **terms)
        wait_until("the first payment is sent", lambda: proxies.requests[-1][1].method == "PUT")
        with monkeypatch.context() as patch:
            patch.setattr(wallet._target._api.session, "timeout_ms", 200)
            with pytest.raises(cuvane.OutcomeUnknownError, match="the client's timeout"):
                wallet.pay("second", **terms)
        release.set()
        assert first.result().status == "signed"
    assert built_ids == ["first"]
