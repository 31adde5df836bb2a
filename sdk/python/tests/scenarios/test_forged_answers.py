"""Proxies in front of a real cluster alter its answers."""

import base64
import json

import pytest

from support.cluster import wait_until
from support.drivers import SDKS, summarize_error, summarize_payment
from support.servers import Reply, create_problem

pytestmark = pytest.mark.parametrize("sdk", SDKS)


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


def forge_two_answers(proxies, status, forge):
    """Alters the first two answers to a submission that have `status`. It returns the list that collects them."""
    forged_replies = []

    def intercept(_index, request, forward):
        reply = forward()
        if request.method == "PUT" and reply.status == status and len(forged_replies) < 2:
            forged_replies.append(reply := forge(reply))
        return reply

    proxies.intercept = intercept
    return forged_replies


@pytest.mark.parametrize("forgery", FORGERIES)
def test_two_forged_answers_do_not_hide_a_signature(sdk, business, proxies, open_session, forgery):
    session, forged_replies = open_session(sdk, business, proxies), forge_two_answers(proxies, 200, FORGERIES[forgery])
    payment = summarize_payment(session.pay("order"))
    assert forged_replies
    assert (payment["request_id"], payment["amount"]) == ("order", "1.000000")
    assert payment == summarize_payment(business.send_call("GET", "/payments/order"))
    assert business.get_signed_total() == "1.000000"


def edit_receipt(reply, edit_signatures):
    receipt = json.loads(reply.headers["Cuvane-Receipt"])
    receipt["signatures"] = edit_signatures(receipt["signatures"], {"applied": 4, "cleared": 3}[receipt["level"]])
    return Reply(422, reply.body, {"Cuvane-Receipt": json.dumps(receipt)})


def edit_reason(reply, **fields):
    return Reply(422, reply.body | {"reason": reply.body["reason"] | fields}, reply.headers)


REFUSAL_FORGERIES = {
    "code": lambda reply: edit_reason(reply, code="daily_cap_exceeded"),
    "limit": lambda reply: edit_reason(reply, limit="1.000000"),
    "no receipt": lambda reply: Reply(422, reply.body),
    "one signature too few": lambda reply: edit_receipt(reply, lambda signatures, quorum: signatures[: quorum - 1]),
    "one operator repeated": lambda reply: edit_receipt(reply, lambda signatures, quorum: signatures[:1] * quorum),
}


@pytest.mark.parametrize("forgery", REFUSAL_FORGERIES)
def test_refusal_needs_a_quorum_for_its_reason(sdk, base_business, proxies, open_session, forgery):
    session = open_session(sdk, base_business, proxies)
    # A receipt does not cover the message, which therefore shows the answer that the SDK has accepted.
    forged_replies = forge_two_answers(
        proxies, 422, lambda reply: REFUSAL_FORGERIES[forgery](edit_reason(reply, message="forged"))
    )
    refusal = session.pay("order", "501")
    assert summarize_error(refusal) == ("refused", "per_payment_limit_exceeded")
    assert "forged" not in refusal["message"]
    assert len(forged_replies) == 2


def test_refusal_that_every_node_forges_is_an_unknown_outcome(sdk, business, proxies, open_session):
    session, genuine_replies, forging_indexes = open_session(sdk, business, proxies), [], set()
    proxies.intercept = lambda _index, _request, forward: genuine_replies.append(forward()) or genuine_replies[-1]
    assert summarize_error(session.pay("refused", "501"))[0] == "refused"
    genuine = genuine_replies[-1]

    def intercept(index, _request, _forward):
        forging_indexes.add(index)
        return Reply(422, genuine.body | {"request_id": "order"}, genuine.headers)

    def is_outcome_unknown():
        """A call that times out before its first attempt has another error."""
        kind, _ = summarize_error(session.pay("order", "501", timeoutMs=500))
        assert kind in ("outcome_unknown", "other")
        return kind == "outcome_unknown" and len(forging_indexes) >= 3

    proxies.intercept = intercept
    wait_until("the SDK has rejected three nodes' refusals", is_outcome_unknown)
    # An attempt can arrive after its call's timeout, and must still not reach a node.
    proxies.intercept = lambda index, request, forward: (
        intercept(index, request, forward) if b'"501' in request.body else forward()
    )
    assert summarize_payment(session.pay("order"))["amount"] == "1.000000"
