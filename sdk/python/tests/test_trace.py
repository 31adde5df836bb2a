import re

import pytest

from support.cluster import PAYEES
from support.servers import create_problem

TRACEPARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"


def test_each_attempt_is_reported_and_carries_the_traceparent(open_wallet, base_business, proxies):
    attempts = []

    def record_attempt(attempt):
        attempts.append(attempt)
        raise RuntimeError("a defect of the hook")

    def fail_first_attempt(*arguments):
        return arguments[-1]() if attempts else create_problem(503, "unavailable")

    settings = {"get_traceparent": lambda: TRACEPARENT, "on_attempt": record_attempt, "hedge_delay": 60}
    wallet = open_wallet(base_business, urls=proxies.urls, **settings)
    attempts.clear()
    proxies.intercept = fail_first_attempt
    wallet.pay("order", payee=PAYEES["base"], amount="1")
    assert attempts[0].status == 503
    answered = [attempt for attempt in attempts if attempt.method == "PUT"][-1]
    assert (answered.status, answered.error, answered.traceparent) == (200, None, TRACEPARENT)
    assert re.fullmatch(r"total;dur=[\d.]+, leader;dur=[\d.]+, queue;dur=[\d.]+", answered.server_timing)
    assert [request for _, request in proxies.requests if request.method == "PUT"][-1].headers[
        "Traceparent"
    ] == TRACEPARENT


@pytest.mark.parametrize(("value", "expected"), [(TRACEPARENT + "\r\n", TRACEPARENT), ("é", None), ("a" * 9000, None)])
def test_invalid_traceparent_does_not_fail_a_payment(open_wallet, base_business, value, expected):
    attempts = []
    wallet = open_wallet(base_business, get_traceparent=lambda: value, on_attempt=attempts.append)
    assert wallet.pay("order", payee=PAYEES["base"], amount="1").signature
    assert {attempt.traceparent for attempt in attempts} == {expected}
