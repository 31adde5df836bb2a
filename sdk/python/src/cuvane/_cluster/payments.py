"""The calls on one wallet and its payments, with the checks of their answers."""

from contextlib import nullcontext
from functools import partial
from math import ceil

from cuvane._chains.account import Account
from cuvane._cluster.connection import Connection
from cuvane._errors import CuvaneError, OutcomeUnknownError, ProblemError, convert_to_unknown_outcome
from cuvane._payment import CheckResult, Payment, parse_budget, parse_check_result, parse_payment
from cuvane._runtime import read_monotonic_ms, sleep_ms
from cuvane._text import Document, check_type, encode_base64, format_value
from cuvane._trust.proofs import confirm_address, hash_payment_leaf, verify_receipt
from cuvane._values import Intent, encode_intent

# Bounds the submissions of one call that end without a result. It lets a call pass two nodes that report falsely.
MAX_SUBMISSION_COUNT = 3
_POLL_WAIT_MS = 10_000
_REPOLL_DELAY_MS = 50
# Further waiting payments are read once in each _POLL_WAIT_MS, and hold no connection meanwhile.
_MAX_POLL_COUNT = 128
_UNDECIDED_STATUSES = ("pending_approval", "signing")


async def fetch_wallet(connection: Connection, business: str, wallet: str) -> Document:
    """Returns the wallet with a confirmed address, and with `unconfirmed_operators` derived from its proof."""

    def parse_answer(document: Document, _receipt: str | None) -> Document:
        if document["id"] != wallet:
            raise ValueError(f'the answer is wallet {format_value(document["id"])}, expected "{wallet}"')
        parse_budget(document["budget"])
        for name in ("version", "max_authorization_seconds"):
            check_type(name, document["policy"].get(name, 0), int)
        return {**document, "unconfirmed_operators": confirm_address(connection.manifest, business, document)}

    return await connection.send_call("read", "GET", business, wallet, "", parse_answer)


def has_intent(payment: Payment, intent: Intent) -> bool:
    """Reports whether `payment` makes the transfer of `intent`, with any bytes."""
    if payment.status == "failed" and payment.reason and payment.reason.code == "outcome_unknown":
        return True  # It stands for a payment that the cluster has lost, and so may lack its intent.
    return payment.intent == intent and not payment.document.get("withdrawal")


def check_stored_intent(stored: Payment, intent: Intent) -> Payment:
    if not has_intent(stored, intent):
        kind = "withdrawal" if stored.document.get("withdrawal") else "payment"
        detail = (
            f'{kind} "{stored.request_id}" has {stored.intent}, and this call has {intent}; '
            f"its status is {stored.status}, and a new ID would be a separate payment"
        )
        raise ProblemError({"status": 409, "code": "request_id_conflict", "detail": detail})
    return stored


class PaymentApi:
    """Every payment that it returns has a valid signature or, if it is refused or failed, a valid receipt."""

    def __init__(self, connection: Connection, business: str, wallet: str, account: Account) -> None:
        self.connection = connection
        self.session = connection.session
        self.business = business
        self.wallet = wallet
        self.account = account

    async def fetch_wallet(self) -> Document:
        return await fetch_wallet(self.connection, self.business, self.wallet)

    async def fetch_payment(self, request_id: str, wait_ms: float = 0) -> Payment:
        """Waits up to `wait_ms` while the payment is pending_approval or signing."""
        connection, deadline, status = self.connection, read_monotonic_ms() + wait_ms, ""
        while True:
            remaining_ms = max(ceil(deadline - read_monotonic_ms()), 0)
            # The status signing ends soon, so its poll may exceed the limit.
            is_poll = remaining_ms > 0 and (connection.poll_count < _MAX_POLL_COUNT or status == "signing")
            connection.poll_count += is_poll
            try:
                payment = await connection.send_call(
                    "poll" if is_poll else "read",
                    "GET",
                    self.business,
                    self.wallet,
                    f"/payments/{request_id}",
                    partial(self._verify_payment, request_id, requires_receipt=True),
                    wait_ms=remaining_ms if is_poll else 0,
                    requires_receipt=True,
                )
            finally:
                connection.poll_count -= is_poll
            status, remaining_ms = payment.status, ceil(deadline - read_monotonic_ms())
            if status not in _UNDECIDED_STATUSES or remaining_ms <= 0:
                return payment
            await sleep_ms(_REPOLL_DELAY_MS if is_poll or status == "signing" else min(remaining_ms, _POLL_WAIT_MS))

    async def find_payment(self, request_id: str) -> Payment | None:
        """Returns None if the cluster says that there is no such payment. It waits out the status signing."""
        try:
            payment = await self.fetch_payment(request_id)
        except ProblemError as problem:
            if problem.code == "not_found":
                return None
            raise
        while payment.status == "signing":
            payment = await self.fetch_payment(request_id, _REPOLL_DELAY_MS * 10)
        return payment

    async def poll_decision(self, request_id: str) -> Payment:
        while (payment := await self.fetch_payment(request_id, _POLL_WAIT_MS)).status in _UNDECIDED_STATUSES:
            pass
        return payment

    async def cancel_payment(self, request_id: str) -> Payment:
        parse_answer = partial(self._verify_payment, request_id, requires_receipt=True)
        suffix = f"/payments/{request_id}"
        return await self.connection.send_call(
            "change", "DELETE", self.business, self.wallet, suffix, parse_answer, requires_receipt=True
        )

    async def check_intent(self, intent: Intent) -> CheckResult:
        def parse_answer(document: Document, _receipt: str | None) -> CheckResult:
            return parse_check_result(document)

        body = {"intent": encode_intent(intent)}
        return await self.connection.send_call(
            "read", "POST", self.business, self.wallet, "/check", parse_answer, body=body
        )

    async def check_single_signature(self, payment: Payment) -> None:
        """Only the cluster's lists say whether a recovery may have dropped another signature of the request ID."""

        def parse_answer(document: Document, _receipt: str | None) -> bool:
            signature = encode_base64(payment.signature)
            return any(
                listed.get("signature") == signature and listed.get("may_have_other_signature") is not True
                for listed in document["items"]
            )

        suffix = f"/payments?request_id={payment.request_id}&status=signed"
        if not await self.connection.send_call("read", "GET", self.business, self.wallet, suffix, parse_answer):
            raise CuvaneError(
                "this transaction paid nothing, but a log that a recovery dropped may have signed another"
            )

    async def submit_transaction(
        self, request_id: str, intent: Intent, transaction: bytes, valid_until: int, latest_timestamp: int
    ) -> Payment:
        """Returns the stored payment if an earlier call sent other bytes for the same intent."""
        submit = partial(self._put_payment, request_id, intent, transaction, valid_until, latest_timestamp)
        for count in range(MAX_SUBMISSION_COUNT):
            # A node that has reported a conflict falsely may still pass the request on.
            with convert_to_unknown_outcome() if count else nullcontext():
                try:
                    return await submit()
                except ProblemError as problem:
                    if problem.code != "request_id_conflict":
                        raise
            with convert_to_unknown_outcome():
                stored = await self.find_payment(request_id)
            if stored is not None:
                return check_stored_intent(stored, intent)
        # An agent with limits cannot read another key's payment.
        raise OutcomeUnknownError(f'the nodes report request_id_conflict, but show no payment "{request_id}"')

    async def _put_payment(
        self, request_id: str, intent: Intent, transaction: bytes, valid_until: int, latest_timestamp: int
    ) -> Payment:
        encoding = encode_base64(transaction)
        requires_receipt = not self.account.contains_request_id(transaction, request_id)

        def parse_answer(document: Document, receipt: str | None) -> Payment:
            document["transaction"] = encoding  # The answer omits it.
            payment = self._verify_payment(request_id, document, receipt, requires_receipt=requires_receipt)
            if not has_intent(payment, intent):
                raise ValueError(f"the answer has {format_value(payment.intent)}, expected {intent}")
            return payment

        return await self.connection.send_call(
            "payment",
            "PUT",
            self.business,
            self.wallet,
            f"/payments/{request_id}?valid_until={valid_until}",
            parse_answer,
            body={"intent": encode_intent(intent), "transaction": encoding},
            latest_timestamp=latest_timestamp,
            requires_receipt=requires_receipt,
        )

    def _verify_payment(
        self, request_id: str, document: Document, receipt: str | None, *, requires_receipt: bool
    ) -> Payment:
        payment = parse_payment(document)
        if (payment.wallet, payment.request_id) != (self.wallet, request_id):
            actual = f"{format_value(payment.request_id)} of wallet {format_value(payment.wallet)}"
            raise ValueError(f'the answer is payment {actual}, expected "{request_id}" of "{self.wallet}"')
        is_signed = payment.status == "signed"
        if payment.reason or (is_signed and requires_receipt):
            shard = self.connection.locate_shard(self.business)
            verify_receipt(self.connection.manifest, shard, receipt, hash_payment_leaf(self.business, payment))
        if is_signed and not self.account.verify_signature(payment.transaction, payment.signature):
            raise ValueError(f"the answer's signature is not valid for address {self.account.address}")
        return payment
