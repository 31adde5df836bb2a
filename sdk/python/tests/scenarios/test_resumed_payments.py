"""One SDK starts a payment, and another resumes it with bytes of its own."""

import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

import pytest

from support.cluster import wait_until
from support.drivers import SDKS, summarize_error, summarize_payment

pytestmark = pytest.mark.parametrize(("starting_sdk", "resuming_sdk"), list(permutations(SDKS, 2)))

# The SDKs' JSON encoders escape these characters differently.
DESCRIPTION = 'Caf\u00e9 <&> "\\" \U0001f327'


def test_payment_is_resumed_after_its_approval(starting_sdk, resuming_sdk, business, open_session):
    starter, resumer = open_session(starting_sdk, business), open_session(resuming_sdk, business)
    for session in starter, resumer:
        pending = session.pay("order", "101", DESCRIPTION, operation="start_payment")
        assert (pending.get("status"), pending.get("signature", "")) == ("pending_approval", ""), pending
    business.decide_next_payment("approve")
    payment = summarize_payment(resumer.pay("order", "101", DESCRIPTION, operation="start_payment"))
    assert payment["description"] == DESCRIPTION
    assert summarize_payment(starter.pay("order", "101", DESCRIPTION, operation="start_payment")) == payment
    assert business.get_signed_total() == "101.000000"


def test_payment_is_resumed_while_its_answer_is_withheld(
    starting_sdk, resuming_sdk, business, proxies, open_session, stack
):
    starter, resumer = open_session(starting_sdk, business, proxies), open_session(resuming_sdk, business)
    executor, release, withheld_replies = stack.enter_context(ThreadPoolExecutor()), threading.Event(), []
    stack.callback(release.set)

    def intercept(_index, _request, forward):
        if (reply := forward()).body.get("status") == "signed" and not release.is_set():
            withheld_replies.append(reply)
            return release.wait() and None
        return reply

    proxies.intercept = intercept
    started = executor.submit(starter.pay, "order", "1", DESCRIPTION)
    wait_until("the cluster has signed", lambda: withheld_replies)
    payment = summarize_payment(resumer.pay("order", "1", DESCRIPTION))
    assert payment["signature"] == withheld_replies[0].body["signature"]
    for amount, description in ("1.000001", DESCRIPTION), ("1", "Another purchase"):
        assert summarize_error(resumer.pay("order", amount, description)) == ("problem", "request_id_conflict")
    release.set()
    assert summarize_payment(started.result()) == payment
    assert business.get_signed_total() == "1.000000"


def test_refusal_is_final_in_another_sdk(starting_sdk, resuming_sdk, business, open_session):
    refusal = "refused", "per_payment_limit_exceeded"
    assert summarize_error(open_session(starting_sdk, business).pay("order", "501", DESCRIPTION)) == refusal
    business.edit_policy(per_payment_limit="600", approvals=[])
    assert summarize_error(open_session(resuming_sdk, business).pay("order", "501", DESCRIPTION)) == refusal
    assert business.get_signed_total() == "0.000000"
