"""The cluster's answers. api/openapi.yaml describes the fields of each `document`."""

from dataclasses import dataclass, field
from typing import Literal, get_args

from cuvane._text import Document, check_type, decode_base64, format_value
from cuvane._values import Intent, parse_amount

PaymentStatus = Literal["pending_approval", "approved", "signing", "signed", "refused", "failed"]


@dataclass(frozen=True)
class Reason:
    """Explains a refused or failed payment. `limit` and `remaining` accompany a limit in dollars."""

    code: str
    message: str
    limit: str = ""
    remaining: str = ""
    objector: int = 0


@dataclass(frozen=True)
class Payment:
    """A payment in any state. `signature` is empty unless `status` is "signed"."""

    request_id: str
    wallet: str
    status: PaymentStatus
    intent: Intent
    reason: Reason | None
    transaction: bytes = field(repr=False)
    signature: bytes = field(repr=False)
    document: Document = field(repr=False, compare=False)


@dataclass(frozen=True)
class SettledPayment:
    """A payment that a finalized block has executed."""

    payment: Payment
    transaction_id: str


@dataclass(frozen=True)
class Budget:
    """A wallet's use of its caps, in dollars. `remaining` is the least that any cap on it or on the caller leaves."""

    day: str
    signed: str
    reserved: str
    remaining: str
    limited_by: str
    document: Document = field(repr=False)


@dataclass(frozen=True)
class CheckResult:
    """What the policy would say to a payment now. It has no receipt."""

    allowed: bool
    approvals_required: int
    reason: Reason | None


def _get_text(document: Document, name: str) -> str:
    return check_type(name, document.get(name, ""), str)


def parse_reason(document: Document | None) -> Reason | None:
    if document is None:
        return None
    code, message, limit, remaining = (_get_text(document, name) for name in ("code", "message", "limit", "remaining"))
    return Reason(code, message, limit, remaining, check_type("objector", document.get("objector", 0), int))


def parse_payment(document: Document) -> Payment:
    if document["status"] == "refused" and document.get("before_recovery") is True:
        # No caller may take this refusal as proof that no signature exists.
        message = "the cluster refused this request ID before a recovery, and a log that was lost may have signed it"
        document = {**document, "status": "failed", "reason": {"code": "outcome_unknown", "message": message}}
    status = document["status"]
    has_reason = status in ("refused", "failed")
    reason = parse_reason(document.get("reason")) if has_reason else None
    if status not in get_args(PaymentStatus) or (has_reason and reason is None):
        raise ValueError(f"the payment has status {format_value(status)} and reason {reason}")
    intent = Intent(*(_get_text(document["intent"], name) for name in ("payee", "amount", "description", "asset")))
    parse_amount(intent.amount)
    check_type("policy_version.wallet", document["policy_version"]["wallet"], int)
    check_type("latest_timestamp", document.get("latest_timestamp", 0), int)
    transaction = decode_base64(_get_text(document, "transaction"))
    signature = decode_base64(document["signature"]) if status == "signed" else b""
    request_id, wallet = _get_text(document, "request_id"), _get_text(document, "wallet")
    return Payment(request_id, wallet, status, intent, reason, transaction, signature, document)


def parse_budget(document: Document) -> Budget:
    day, signed, reserved, remaining, limited_by = (
        _get_text(document, name) for name in ("day", "signed", "reserved", "remaining", "limited_by")
    )
    return Budget(day, signed, reserved, remaining, limited_by, document)


def parse_check_result(document: Document) -> CheckResult:
    allowed = check_type("allowed", document["allowed"], bool)
    approvals_required = check_type("approvals_required", document.get("approvals_required", 0), int)
    return CheckResult(allowed, approvals_required, parse_reason(document.get("reason")))
