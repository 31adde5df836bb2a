import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import cuvane
from support.cluster import wait_until
from support.servers import Forwarder, Reply, create_problem


@pytest.fixture
def forwarder(stack, cluster):
    return Forwarder(stack, cluster.relay.url)


def test_send_settles_once_and_passes_a_preflight_that_its_own_payment_fails(business, wallet, cluster):
    terms = {"payee": business.payee, "amount": "10", "relay": cluster.relay}
    with pytest.raises(cuvane.RelayError) as failure:
        wallet.send("order", **terms)
    assert (failure.value.code, business.get_signed_total()) == ("insufficient_funds", "0.000000")
    business.fund_wallet("10")
    settled = wallet.send("order", **terms)
    assert settled.transaction_id
    assert wallet.send("order", **terms) == settled
    with pytest.raises(cuvane.ProblemError, match="request_id_conflict"):
        wallet.send("order", **terms | {"amount": "11"})
    assert (business.get_balance(), business.get_signed_total()) == ("0.000000", "10.000000")


def test_relay_gets_no_description_and_is_retried(base_business, open_wallet, forwarder):
    base_business.fund_wallet("10")
    failures = [None, create_problem(403, "forbidden"), create_problem(429, "overloaded"), Reply(502, b"<html>")]
    forwarder.intercept = lambda _request, forward: failures.pop() if failures else forward()
    relay = cuvane.Relay(forwarder.url)
    open_wallet(base_business).send("order", payee=base_business.payee, amount="1", relay=relay, description="secret")
    assert base_business.get_balance() == "9.000000"
    assert not any(b"secret" in request.body for request in forwarder.requests)


@pytest.mark.parametrize(
    ("reply", "error_type"),
    [
        (Reply(200, {"outcome": "expired", "detail": "too late"}), cuvane.UnsettledError),
        (Reply(200, {"outcome": "unknown"}), cuvane.OutcomeUnknownError),
        (Reply(200, {"outcome": "open", "retry_after_seconds": "soon"}), cuvane.OutcomeUnknownError),
        (create_problem(409, "insufficient_funds"), cuvane.OutcomeUnknownError),
    ],
)
def test_failed_delivery(base_business, open_wallet, forwarder, reply, error_type):
    wallet = open_wallet(base_business)
    payment = wallet.pay("order", payee=base_business.payee, amount="1")
    forwarder.intercept = lambda *_: reply
    with pytest.raises(error_type, match="is signed"):
        wallet.deliver(payment, cuvane.Relay(forwarder.url))


def test_expiry_is_no_verdict_if_a_lost_log_may_have_another_signature(base_business, open_wallet, forwarder, proxies):
    wallet = open_wallet(base_business, urls=proxies.urls)
    payment = wallet.pay("order", payee=base_business.payee, amount="1")
    forwarder.intercept = lambda *_: Reply(200, {"outcome": "expired"})
    proxies.intercept = lambda *_: Reply(200, {"items": [payment.document | {"may_have_other_signature": True}]})
    with pytest.raises(cuvane.OutcomeUnknownError, match="may have signed another"):
        wallet.deliver(payment, cuvane.Relay(forwarder.url))


def test_hold_is_renewed_during_and_after_an_undecided_call(
    base_business, open_wallet, forwarder, proxies, stack, monkeypatch
):
    monkeypatch.setattr("cuvane._relay._RENEWAL_INTERVAL_MS", 100)
    base_business.fund_wallet("10")
    wallet, release = open_wallet(base_business, urls=proxies.urls), threading.Event()
    stack.callback(release.set)

    def intercept(_index, _request, forward):
        forward()
        release.wait()
        return create_problem(403, "forbidden", executed=True)

    proxies.intercept = intercept
    with ThreadPoolExecutor() as executor:
        call = executor.submit(
            wallet.send, "order", payee=base_business.payee, amount="1", relay=cuvane.Relay(forwarder.url)
        )
        wait_until(
            "the preflight is renewed",
            lambda: any("renews_hold" in json.loads(request.body) for request in forwarder.requests),
        )
        release.set()
        assert isinstance(call.exception(), cuvane.OutcomeUnknownError)
    wait_until("the hold is renewed", lambda: forwarder.requests[-1].path == "/v1/holds")
