"""The SDK's errors. Only RefusedError and UnsettledError state that a request ID has paid nothing."""

import asyncio
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from typing import Any

import httpx

from cuvane._payment import Payment, Reason
from cuvane._text import Document, describe_error


class CuvaneError(Exception):
    """The base class of the SDK's errors. They can be pickled, as task queues and process pools require."""

    def __reduce__(self) -> tuple[Any, ...]:
        return _restore_error, (type(self), self.args), self.__dict__


def _restore_error(error_type: type[CuvaneError], arguments: tuple[object, ...]) -> CuvaneError:
    return error_type.__new__(error_type, *arguments)


class OutcomeUnknownError(CuvaneError):
    """The call may have taken effect. Repeat it with the same request ID or purchase ID, never with a new one.

    `is_access_revoked` says that only another key can resolve it. `response` is a seller's answer that caused it.
    """

    def __init__(self, detail: str, *, is_access_revoked: bool = False, response: httpx.Response | None = None) -> None:
        advice = (
            "the payment may be signed, and only a key that still has the role can resume it, with the same ID"
            if is_access_revoked
            else "retry with the same ID"
        )
        super().__init__(f"outcome unknown, {advice}: {detail}")
        self.is_access_revoked = is_access_revoked
        self.response = response


class _ReasonError(CuvaneError):
    def __init__(self, message: str, reason: Reason) -> None:
        super().__init__(message)
        self.reason = reason
        self.code = reason.code


class RefusedError(_ReasonError):
    """The payment is refused for good. No signature exists or ever will."""

    def __init__(self, payment: Payment, reason: Reason) -> None:
        detail = f"{reason.code}: {reason.message}; the refusal is final for this ID"
        super().__init__(f'payment "{payment.request_id}" refused: {detail}', reason)
        self.payment = payment


class FailedError(_ReasonError):
    """The payment is final and counted, and a valid signature may exist. Check the chain before paying again."""

    def __init__(self, payment: Payment, reason: Reason) -> None:
        detail = f"{reason.message}; check the chain before paying again"
        super().__init__(f'payment "{payment.request_id}" failed and may still reach the chain: {detail}', reason)
        self.payment = payment


class InvalidTransactionError(_ReasonError):
    """The cluster does not sign these bytes. The same ID still takes corrected ones, and keeps any reservation."""

    def __init__(self, request_id: str, reason: Reason) -> None:
        super().__init__(
            f'the cluster rejects the transaction of payment "{request_id}": {reason.code}: {reason.message}; correct '
            "it and retry with the same ID, under which an earlier submission may still reserve the amount",
            reason,
        )


class PendingApprovalError(CuvaneError):
    """The purchase waits for approvers. Call `wait_for_decision`, and repeat it with the same ID."""

    def __init__(self, payment: Payment) -> None:
        advice = "wait for the decision, then retry with the same ID"
        super().__init__(f'payment "{payment.request_id}" has status {payment.status}: {advice}')
        self.payment = payment


class NoPayableOfferError(CuvaneError):
    """The wallet can pay none of a seller's offers. Any `payment` reserves its amount until it is canceled."""

    def __init__(self, reasons: Sequence[str], payment: Payment | None = None) -> None:
        effect = (
            f'and payment "{payment.request_id}" for an earlier offer has status {payment.status}; '
            "retry with the same ID, or cancel it"
            if payment
            else "so this call submitted nothing"
        )
        super().__init__(f"no offer is payable, {effect}: {'; '.join(reasons)}")
        self.reasons = list(reasons)
        self.payment = payment


class UnusablePaymentError(CuvaneError):
    """The signed payment has expired or does not meet the offer. It stays counted, and may have been settled."""

    def __init__(self, payment: Payment, detail: str) -> None:
        super().__init__(
            f'payment "{payment.request_id}" is signed, but {detail}; '
            "pay under a new ID only after the chain shows that it did not settle and no longer can"
        )
        self.payment = payment


class UnsettledError(CuvaneError):
    """The payment is signed and stays counted, but can never execute. `outcome` is expired, reverted or replaced."""

    def __init__(self, payment: Payment, outcome: str, transaction_id: str, detail: str) -> None:
        detail = detail or f"see transaction {transaction_id}"
        super().__init__(f'payment "{payment.request_id}" is signed, and its settlement is {outcome}: {detail}')
        self.payment = payment
        self.outcome = outcome
        self.transaction_id = transaction_id


class ProblemError(CuvaneError):
    """The cluster rejected the call. Remove the cause and keep the ID, because an earlier call may have paid."""

    def __init__(self, document: Document) -> None:
        self.status: int = document["status"]
        self.code: str = document["code"]
        self.detail: str = document.get("detail", "")
        self.document = document
        super().__init__(f"{self.code}: {self.detail}")


class QuotaError(ProblemError):
    """A quota stopped the call, which recorded nothing. Repeat it after `retry_after` seconds, with the same ID."""

    def __init__(self, document: Document, retry_after: float) -> None:
        super().__init__(document)
        self.args = (f"{self}; this call recorded nothing, and can be repeated in {retry_after:g} s",)
        self.retry_after = retry_after


class UnavailableError(CuvaneError):
    """No node gave a valid answer to a read. A call that changes state raises OutcomeUnknownError instead."""


class RelayError(CuvaneError):
    """A relay cannot deliver the payment now, so this call had nothing signed. Retry with the same ID."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(f"relay: {code}: {detail}")
        self.code = code
        self.detail = detail

    @property
    def is_transient(self) -> bool:
        return self.code in ("unavailable", "overloaded")


class RpcError(CuvaneError):
    """The RPC server failed, is behind, or has another network. `code` is that of its JSON-RPC error."""

    def __init__(self, detail: str, code: int | None = None) -> None:
        super().__init__(detail)
        self.code = code


class PayeeIsNoOwnerError(CuvaneError):
    """The Solana payee could not spend what it receives, so this call had nothing signed."""


class UnconfirmedWalletError(CuvaneError):
    """Only three operators hold the wallet's key, so it must not be funded yet."""

    def __init__(self, wallet: str, operators: Sequence[int]) -> None:
        super().__init__(
            f'wallet "{wallet}" exists, but operators {" and ".join(map(str, operators))} lack its key: '
            "open it again for its address once one of them is up"
        )


class ManifestConflictError(CuvaneError):
    """Two nodes have valid chains of which neither extends the other. Set `manifest_hash` to the operators' one."""


def is_problem(error: BaseException, *codes: str) -> bool:
    return isinstance(error, ProblemError) and error.code in codes


def states_outcome(error: Exception) -> bool:
    """Invalid bytes and a failed preflight also ask for the same ID, and a retry without a correction would not end."""
    return (
        isinstance(error, OutcomeUnknownError | _ReasonError | UnusablePaymentError)
        or (isinstance(error, RelayError) and not error.is_transient)
        or is_problem(error, "reconciliation_required")
    )


@contextmanager
def convert_to_unknown_outcome(prefix: str = "") -> Iterator[None]:
    """Encloses a step after one that may have taken effect, whose other errors would seem to deny that effect."""
    try:
        yield
    except Exception as error:
        if states_outcome(error):
            raise
        is_access_revoked = is_problem(error, "forbidden")
        raise OutcomeUnknownError(prefix + describe_error(error), is_access_revoked=is_access_revoked) from error


@asynccontextmanager
async def limit_duration(seconds: float | None, name: str) -> AsyncIterator[None]:
    """Ends a step that may take effect after `seconds`, with an unknown outcome."""
    try:
        async with asyncio.timeout(seconds) as limit:
            yield
    except TimeoutError:
        if not limit.expired():
            raise
        raise OutcomeUnknownError(f"{name} has passed") from None


def raise_for_verdict(payment: Payment) -> Payment:
    """Returns a verified payment, unless it is refused or failed."""
    if payment.reason is not None:
        raise (RefusedError if payment.status == "refused" else FailedError)(payment, payment.reason)
    return payment
