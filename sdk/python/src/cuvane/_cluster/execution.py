"""Sends one call until it accepts an answer, the cluster rejects it, or time runs out."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import Generic, TypeVar

from cuvane._cluster.session import LANE_LIMITS, Session, get_retry_after_ms
from cuvane._errors import CuvaneError, OutcomeUnknownError, ProblemError, UnavailableError
from cuvane._http import CONNECT_ERRORS, Response
from cuvane._retry.call import ATTEMPT_TIMEOUT_MS, NO_SHARD, AttemptResult, CallKind, CallRequest, Outcome
from cuvane._runtime import read_monotonic_ms, read_unix_ms
from cuvane._text import describe_error
from cuvane._trace import Attempt, find_traceparent
from cuvane._trust.proofs import InvalidReceiptError

T = TypeVar("T")

# Keeps the timestamp of a long series of retries within the cluster's 5 minutes.
_RESIGN_INTERVAL_MS = 60_000
# Like a 5xx, these say only that a node could not read the request.
_TRANSPORT_FAILURE_STATUSES = (408, 431)


@dataclass(frozen=True)
class Call(Generic[T]):
    kind: CallKind
    method: str
    # The path and query, without a long poll's wait.
    target: str
    # Decodes and verifies a node's response. An error other than a ProblemError is that node's failure.
    accept_response: Callable[[Response, str], T]
    # Returns the headers that authenticate a target. A public call has none.
    sign_request: Callable[[str], Awaitable[dict[str, str]]] | None = None
    shard: int = NO_SHARD
    wallet: str | None = None
    body: bytes = b""
    wait_ms: int = 0
    max_response_size: int = 1 << 20
    # Lets a response that keeps arriving outlast the timeout of an attempt.
    has_large_response: bool = False


def _has_expired_timestamp(problem: ProblemError) -> bool:
    """Reports whether a copy may have been executed before its timestamp expired."""
    document = problem.document
    return problem.code == "unauthenticated" and "cluster_time" in document and not document.get("unexecuted")


class Execution(Generic[T]):
    """Connects one call to the scheduler, which decides when and where its attempts start."""

    def __init__(self, session: Session, call: Call[T]) -> None:
        self._session = session
        self._call = call
        self._is_mutation = call.kind in ("payment", "change")
        self._timeout_ms = session.timeout_ms + call.wait_ms
        self._outcome: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._signing_lock = asyncio.Lock()
        self._signed_target = ""
        self._signed_at = -inf
        self._headers: dict[str, str] = {}
        self._traceparent = find_traceparent(session.get_traceparent()) if session.get_traceparent else None
        self._attempt_count = 0
        self._has_unproven_verdict = False
        self._last_error = "no answer"
        self._answer: T
        self._rejection: ProblemError

    async def run_call(self) -> T:
        session, call = self._session, self._call
        # Nodes serve calls in the order of their timestamps, so the time in a queue must count.
        await self._refresh_signature(call.wait_ms)
        session.check_usable()
        request = CallRequest(call.shard, call.kind, self._timeout_ms, call.wait_ms, call.wallet)
        self._state = session.update_scheduler(partial(session.scheduler.submit_call, request, self))
        try:
            outcome = await self._outcome
        except asyncio.CancelledError:
            session.update_scheduler(partial(session.scheduler.cancel_call, self._state))
            raise
        if outcome != "answered":
            raise self._convert_outcome(outcome)
        return self._answer

    def start_attempt(self, node: str) -> None:
        # A poll's later attempts do not wait, so their answers come at once.
        self._session.tasks.start_task(self._run_attempt(node, 0 if self._attempt_count else self._call.wait_ms))
        self._attempt_count += 1

    def end_call(self, outcome: Outcome) -> None:
        if not self._outcome.done():
            self._outcome.set_result(outcome)

    async def _refresh_signature(self, wait_ms: int) -> tuple[str, dict[str, str]]:
        """A cancellation is signed once, because a new timestamp would overtake later requests."""
        call = self._call
        target = f"{call.target}?wait={wait_ms}ms" if wait_ms else call.target
        async with self._signing_lock:
            is_old = call.kind != "change" and read_monotonic_ms() - self._signed_at > _RESIGN_INTERVAL_MS
            if call.sign_request and (is_old or target != self._signed_target):
                self._headers = await call.sign_request(target)
                self._signed_target, self._signed_at = target, read_monotonic_ms()
            return target, dict(self._headers)

    async def _run_attempt(self, node: str, wait_ms: int) -> None:
        """An attempt that loses to a hedge runs to its end, because canceling it would close its connection."""
        session, call = self._session, self._call
        while not self._outcome.done():
            recovery_time = session.recovery_times.get(call.shard, 0)
            response, headers = None, dict[str, str]()
            try:
                target, headers = await self._refresh_signature(wait_ms)
                if self._outcome.done():
                    return
                response = await self._send_request(node, target, headers, wait_ms, recovery_time)
                if self._outcome.done():
                    return
                self._answer = call.accept_response(response, node)
                leader = session.add_node(response.headers.get("Cuvane-Leader", node))
                result = AttemptResult("answered", leader=leader or node)
            except Exception as error:
                result = self._classify_error(error, headers, response)
                self._last_error = f"{node}: {describe_error(error)}"
            # Otherwise the answer may be from an earlier log, and the recovered one has not run this attempt.
            if response is None or session.recovery_times.get(call.shard, 0) == recovery_time:
                session.update_scheduler(partial(session.scheduler.finish_attempt, self._state, node, result))
                return

    async def _send_request(
        self, node: str, target: str, headers: dict[str, str], wait_ms: int, recovery_time: int
    ) -> Response:
        session, call = self._session, self._call
        if call.shard != NO_SHARD:
            headers["Cuvane-Recovery-Time"] = str(recovery_time)
        if call.kind == "payment":  # A paused node must not sign bytes whose attempt was abandoned.
            headers["Cuvane-Deadline"] = str(session.clock.estimate_time() + ATTEMPT_TIMEOUT_MS)
        if self._traceparent and call.sign_request:
            headers["Traceparent"] = self._traceparent
        started_at = read_monotonic_ms()
        try:
            response = await session.node_pool.send_request(
                call.method,
                node + target,
                headers=headers,
                body=call.body,
                timeout_ms=ATTEMPT_TIMEOUT_MS + wait_ms,
                max_size=call.max_response_size,
                is_single_use=call.kind == "public",
                on_progress=partial(self._record_progress, node) if call.has_large_response else None,
            )
        except Exception as error:
            self._report_attempt(node, target, started_at, None, error)
            raise
        self._report_attempt(node, target, started_at, response, None)
        return response

    def _report_attempt(
        self, node: str, target: str, started_at: float, response: Response | None, error: Exception | None
    ) -> None:
        if on_attempt := self._session.on_attempt:
            seconds = (read_monotonic_ms() - started_at) / 1000
            status, timing = (response.status, response.headers.get("Server-Timing")) if response else (None, None)
            with suppress(Exception):  # It must not change the call's result.
                on_attempt(Attempt(node, self._call.method, target, seconds, status, error, timing, self._traceparent))

    def _record_progress(self, node: str, size: int) -> float:
        if not self._session.scheduler.record_progress(self._state, node, size, read_monotonic_ms()):
            raise ValueError("another node's response was faster")
        return ATTEMPT_TIMEOUT_MS

    def _classify_error(self, error: Exception, headers: dict[str, str], response: Response | None) -> AttemptResult:
        self._has_unproven_verdict |= isinstance(error, InvalidReceiptError)
        if response is None or not isinstance(error, ProblemError):
            return AttemptResult("failed", may_have_applied=not isinstance(error, CONNECT_ERRORS))
        self._session.clock.record_time(error.document.get("cluster_time"))
        # A suspend ages the timestamp, but not `_signed_at`. A mutation from before it may no longer be intended.
        age_ms = read_unix_ms() - int(headers.get("Cuvane-Timestamp", 0))
        is_stale_read = not self._is_mutation and error.code == "unauthenticated" and age_ms > _RESIGN_INTERVAL_MS
        if is_stale_read:
            self._signed_at = -inf
        # No node can reject a public call for the others.
        if is_stale_read or error.status >= 500 or error.status in _TRANSPORT_FAILURE_STATUSES or not headers:
            return AttemptResult("unavailable", may_have_applied=True)
        if error.status == 429 and error.code != "quota_exceeded":
            return AttemptResult("overloaded", may_have_applied=True, retry_after_ms=get_retry_after_ms(response))
        self._rejection = error
        # A proxy may have sent the request more than once.
        may_have_applied = error.document.get("executed") is True or _has_expired_timestamp(error)
        return AttemptResult("copy_rejected" if self._is_ambiguous(error) else "rejected", may_have_applied)

    def _is_ambiguous(self, problem: ProblemError) -> bool:
        """Reports whether a rejection could hide the effect of another attempt.

        One that the log remembers holds for all copies with its signature. But it has no receipt, so it must not
        deny a signature that another attempt may have got.
        """
        if not self._is_mutation or problem.code == "reconciliation_required":
            return False
        if self._call.kind == "payment":  # The caller resolves these two by a read or with other bytes.
            return problem.code not in ("request_id_conflict", "transaction_rejected")
        return problem.code in ("quota_exceeded", "unauthenticated") or problem.document.get("executed") is True

    def _convert_outcome(self, outcome: Outcome) -> CuvaneError:
        if outcome == "rejected":
            return self._rejection
        if outcome == "ambiguous":
            advice = "; correct the client's clock if it is slow" if _has_expired_timestamp(self._rejection) else ""
            return OutcomeUnknownError(
                f"another copy of the request may have taken effect before one got {self._rejection}{advice}",
                is_access_revoked=self._rejection.code == "forbidden",
            )
        cause = {
            "exhausted": "no node gave a valid answer",
            "queue_full": f"the client already holds {LANE_LIMITS.max_queued} waiting calls to this shard",
            "timed_out": f"no answer within {self._timeout_ms / 1000:g} s",
            "canceled": "the client was closed",
        }[outcome]
        error_type = OutcomeUnknownError if self._is_mutation or self._has_unproven_verdict else UnavailableError
        return error_type(f"{cause} (last error: {self._last_error})")
