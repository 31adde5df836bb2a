"""Nodes that lie, hang or drop their answers, in front of a real cluster."""

import base64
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


def forge_refusal(reply, **fields):
    reason = {"code": "daily_cap_exceeded", "message": "forged"}
    document = {name: value for name, value in reply.body.items() if name != "signature"}
    return Reply(422, document | {"status": "refused", "reason": reason} | fields, reply.headers)


def flip_last_bit(reply):
    signature = base64.b64decode(reply.body["signature"])
    return Reply(
        200, reply.body | {"signature": base64.b64encode(signature[:-1] + bytes([signature[-1] ^ 1])).decode()}
    )


FORGERIES = {
    "refusal": forge_refusal,
    "failure": lambda reply: forge_refusal(reply, status="failed"),
    "refusal before a recovery": lambda reply: forge_refusal(reply, before_recovery=True),
    "refusal without a reason": lambda reply: forge_refusal(reply, reason=None),
    "signature": flip_last_bit,
    "amount": lambda reply: Reply(200, reply.body | {"intent": reply.body["intent"] | {"amount": "0.500000"}}),
    "request ID": lambda reply: Reply(200, reply.body | {"request_id": "other"}),
    "status": lambda reply: Reply(200, reply.body | {"status": ["signed"]}),
    "conflict": lambda reply: create_problem(409, "request_id_conflict"),
    "rejected transaction": lambda reply: create_problem(400, "transaction_rejected"),
    "deep JSON": lambda reply: Reply(200, b"[" * 100_000),
    "large body": lambda reply: Reply(200, reply.body | {"padding": " " * (2 << 20)}),
    "closed connection": lambda reply: None,
    "unavailable": lambda reply: create_problem(503, "unavailable"),
    "overloaded": lambda reply: create_problem(429, "overloaded"),
}


@pytest.mark.parametrize("forgery", FORGERIES)
def test_two_forged_answers_do_not_hide_a_signature(business, proxies, open_proxied, forgery):
    wallet, forged_replies = open_proxied(business), []

    def intercept(_index, request, forward):
        reply = forward()
        if request.method == "PUT" and reply.status == 200 and len(forged_replies) < 2:
            forged_replies.append(reply := FORGERIES[forgery](reply))
        return reply

    proxies.intercept = intercept
    payment = wallet.pay("order", payee=business.payee, amount="1")
    assert forged_replies
    assert (payment.request_id, payment.intent.amount) == ("order", "1.000000")
    assert payment.signature == base64.b64decode(business.send_call("GET", "/payments/order")["signature"])
    assert business.get_signed_total() == "1.000000"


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
