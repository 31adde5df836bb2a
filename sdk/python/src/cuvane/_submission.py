"""When to submit a payment again, with a later timestamp or fresh bytes."""

import asyncio
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from dataclasses import dataclass
from math import inf

from cuvane._builders import Build, Builder, BuildRequest
from cuvane._chains.base import decode_authorization
from cuvane._chains.rpc import SolanaRpc
from cuvane._cluster.payments import MAX_SUBMISSION_COUNT, PaymentApi, check_stored_intent
from cuvane._errors import (
    CuvaneError,
    InvalidTransactionError,
    OutcomeUnknownError,
    PayeeIsNoOwnerError,
    ProblemError,
    RelayError,
    RpcError,
    convert_to_unknown_outcome,
    is_problem,
    limit_duration,
    raise_for_verdict,
)
from cuvane._payment import Payment, parse_reason
from cuvane._runtime import read_monotonic_ms, sleep_ms
from cuvane._text import check_type
from cuvane._values import Intent

# Paces the submissions of a payment that stays approved.
RESUBMIT_DELAY_MS = 1000
# How long after their first build bytes may be signed. A builder that knows the duration of a slot may allow less.
_MAX_LIFETIMES_MS = {"solana": 10_000, "base": 35_000}
# The least validity that a signed authorization has left, unless it never had twice that.
_EXPIRY_MARGIN_MS = 2000
# Allows for an estimate that is ahead of the cluster's time.
_CLOCK_MARGIN_SECONDS = 5
_MAX_UNSIGNED_BUILD_COUNT = 4096
# Further payments of a wallet wait before they are built, so that the bytes of a burst do not expire in a queue.
_MAX_CONCURRENT_SUBMISSIONS = 128

# Maps Solana bytes that a call has left unsigned to their deadline, so that a later call keeps their age.
_unsigned_deadlines: dict[bytes, float] = {}


@dataclass
class _OutdatedTransaction:
    """A rejection that fresh bytes may avoid: after an outage, or with a corrected time or limit."""

    error: CuvaneError
    is_after_outage: bool = False


class Payer:
    """Takes the payments of one wallet from their intents to their verdicts."""

    def __init__(self, api: PaymentApi, rpc: SolanaRpc | None, limit_seconds: int, policy_version: int) -> None:
        self.api = api
        self.rpc = rpc
        self.semaphore = asyncio.Semaphore(_MAX_CONCURRENT_SUBMISSIONS)
        # The max_authorization_seconds that the cluster last reported, or 0. It only saves each payment a rejection.
        self._limit_seconds = limit_seconds
        self._policy_version = policy_version
        # Says that the policy has changed, so one payment should try whether that limit still applies.
        self._needs_probe = False

    async def start_payment(self, request_id: str, intent: Intent, builder: Builder) -> Payment:
        """Returns a signed or an open payment."""
        self.api.session.check_usable()
        initial_limit = 0 if self._needs_probe else self._limit_seconds
        self._needs_probe = False
        submitter = _Submitter(self, request_id, intent, builder, initial_limit)
        try:
            payment = await submitter.submit_until_decided()
            if (version := payment.document["policy_version"]["wallet"]) > self._policy_version:
                self._policy_version, self._needs_probe = version, True
        finally:
            if submitter.limit_seconds != initial_limit or initial_limit == 0:
                self._limit_seconds, self._needs_probe = submitter.limit_seconds, False
        return raise_for_verdict(payment)

    async def complete_payment(self, request_id: str, intent: Intent, builder: Builder) -> Payment:
        """Waits for any approvers, and returns the signed payment."""
        payment = await self.start_payment(request_id, intent, builder)
        with convert_to_unknown_outcome():
            while payment.status != "signed":
                if payment.status == "approved":
                    await sleep_ms(RESUBMIT_DELAY_MS)
                payment = raise_for_verdict(check_stored_intent(await self.api.poll_decision(request_id), intent))
                if payment.status == "approved":
                    payment = await self.start_payment(request_id, intent, builder)
        return payment


class _Submitter:
    """Builds and submits the bytes of one call, and builds them again if the cluster needs fresh ones."""

    def __init__(self, payer: Payer, request_id: str, intent: Intent, builder: Builder, limit_seconds: int) -> None:
        self.limit_seconds = limit_seconds
        self._api = payer.api
        self._rpc = payer.rpc
        self._semaphore = payer.semaphore
        self._request_id = request_id
        self._intent = intent
        self._builder = builder
        self._latest_timestamp = 0
        self._call_deadline = asyncio.get_running_loop().time() + payer.api.session.timeout_ms / 1000
        # The deadlines of this call's Solana bytes. Equal bytes have the same, older blockhash.
        self._signing_deadlines: dict[bytes, float] = {}

    async def submit_until_decided(self) -> Payment:
        payment = None
        try:
            # The first submission has timeouts of its own, whose errors name their causes.
            async with self._apply_deadline() if self._semaphore.locked() else nullcontext(), self._semaphore:
                return (payment := await self._repeat_submission())
        finally:
            if payment is None or payment.status not in ("signed", "refused"):
                _unsigned_deadlines.update(self._signing_deadlines)
                while len(_unsigned_deadlines) > _MAX_UNSIGNED_BUILD_COUNT:
                    with suppress(RuntimeError, KeyError):  # The event loop of another thread may evict too.
                        del _unsigned_deadlines[next(iter(_unsigned_deadlines))]

    async def _repeat_submission(self) -> Payment:
        """A payment is approved after a signing timeout, or after a request whose timestamp was too old."""
        result, count = await self._build_and_submit(), 0
        with convert_to_unknown_outcome():
            while isinstance(result, _OutdatedTransaction) or result.status == "approved":
                count += isinstance(result, Payment) or not result.is_after_outage
                if isinstance(result, Payment):
                    if count == MAX_SUBMISSION_COUNT:
                        break
                    self._latest_timestamp = result.document.get("latest_timestamp", 0)
                elif count == MAX_SUBMISSION_COUNT:
                    raise result.error
                async with self._apply_deadline():
                    result = await self._build_and_submit()
        return result

    def _apply_deadline(self) -> AbstractAsyncContextManager[None]:
        return limit_duration(self._call_deadline - asyncio.get_running_loop().time(), "the client's timeout")

    async def _build_and_submit(self) -> Payment | _OutdatedTransaction:
        clock, limit = self._api.session.clock, self.limit_seconds
        max_validity_seconds = limit - min(_CLOCK_MARGIN_SECONDS, limit // 10) if limit > 0 else 2**32 - 1
        request = BuildRequest(
            self._request_id, self._intent, clock.estimate_time(), max_validity_seconds, self._api.account, self._rpc
        )
        try:
            build = await self._builder(request)
        except (PayeeIsNoOwnerError, RelayError, RpcError):
            # An earlier call may have paid, and its own effect on the balance can fail a preflight.
            with convert_to_unknown_outcome():
                stored = await self._api.find_payment(self._request_id)
            if stored is None or stored.status in ("pending_approval", "approved"):
                raise
            return check_stored_intent(stored, self._intent)
        started_at, built_at = read_monotonic_ms(), clock.estimate_time()
        lifetime_ms = self._compute_lifetime_ms(build, started_at, built_at)
        try:
            return await self._submit_build(build, built_at + lifetime_ms)
        except ProblemError as problem:
            if not is_problem(problem, "transaction_rejected"):
                raise
            try:
                reason = parse_reason(problem.document["reason"])
                new_limit = check_type("limit", problem.document["limits"]["max_authorization_seconds"], int)
                cluster_time = check_type("cluster_time", problem.document.get("cluster_time", 0), int)
            except (KeyError, TypeError, ValueError, AttributeError):
                reason = None
            if reason is None:  # Only the answer to a request's first copy has these fields.
                return _OutdatedTransaction(problem)
            self.limit_seconds = new_limit
            error = InvalidTransactionError(self._request_id, reason)
            if cluster_time >= built_at + lifetime_ms:
                return _OutdatedTransaction(
                    error, read_monotonic_ms() - started_at >= max(lifetime_ms, RESUBMIT_DELAY_MS)
                )
            if self._api.account.chain == "base" and (new_limit != limit or cluster_time < built_at):
                return _OutdatedTransaction(error)
            raise error from None

    def _compute_lifetime_ms(self, build: Build, now: float, cluster_time: int) -> int:
        chain, transaction = self._api.account.chain, build.transaction
        deadline = min(build.deadline_ms, now + _MAX_LIFETIMES_MS[chain])
        if chain == "solana":
            earlier = self._signing_deadlines.get(transaction) or _unsigned_deadlines.get(transaction, inf)
            deadline = self._signing_deadlines[transaction] = min(deadline, earlier)
        elif authorization := decode_authorization(transaction):
            validity_ms = 1000 * authorization.valid_before - cluster_time
            margin_ms = _EXPIRY_MARGIN_MS if validity_ms > 2 * _EXPIRY_MARGIN_MS else 0
            deadline = min(deadline, now + validity_ms - margin_ms)
        return max(int(deadline - now), 0)

    async def _submit_build(self, build: Build, valid_until: int) -> Payment:
        renewal = build.hold and self._api.session.tasks.start_task(build.hold.renew_during_submission())
        may_be_signed_later = False
        try:
            payment = await self._api.submit_transaction(
                self._request_id, self._intent, build.transaction, valid_until, self._latest_timestamp
            )
            may_be_signed_later = payment.status == "signing"
            return payment
        except (OutcomeUnknownError, asyncio.CancelledError):
            may_be_signed_later = True
            raise
        finally:
            if renewal:
                renewal.cancel()
            if build.hold and may_be_signed_later:
                build.hold.keep_after_call()
