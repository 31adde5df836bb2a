"""Decides when and where a client sends the attempts of its calls."""

from collections import Counter
from itertools import count
from math import inf
from typing import NamedTuple

from cuvane._retry.call import Attempt, AttemptResult, CallOutput, CallRequest, CallState, Lane, Outcome
from cuvane._retry.download import MAX_CONCURRENT_ATTEMPTS
from cuvane._retry.nodes import NodeSet

# The time between the retries of a lane that gets no answers.
_RETRY_INTERVAL_MS = 100
# How long a call waits for its other attempts after "copy_rejected".
_REJECTION_TIMEOUT_MS = 1000


class LaneLimits(NamedTuple):
    max_in_flight: int
    max_queued: int
    # Keeps a runaway agent from filling its lane. Further calls get another one.
    max_calls_per_wallet: int
    # The number of retries and hedges that a lane starts at once after each answer.
    retries_per_answer: int


class Scheduler:
    def __init__(self, nodes: NodeSet, limits: LaneLimits) -> None:
        self.nodes = nodes
        # When `handle_timeouts` is next needed.
        self.wake_at = inf
        # An ordered set, oldest first.
        self.calls: dict[CallState, None] = {}
        self._limits = limits
        self._now = 0.0
        self._sequences = count()
        self._lanes: dict[tuple[int, str, bool], Lane] = {}
        self._wallet_call_counts: Counter[str] = Counter()

    def submit_call(self, request: CallRequest, output: CallOutput, now: float) -> CallState:
        self._now = now
        key = (request.shard, request.kind, self._add_wallet_calls(request, 1) > self._limits.max_calls_per_wallet)
        if key not in self._lanes:
            extra_count = self._limits.max_queued if request.kind == "poll" else 0  # A poll is no work for a node.
            self._lanes[key] = Lane(self._limits.max_in_flight + extra_count)
        call = CallState(request, output, self._lanes[key], next(self._sequences), now + request.timeout_ms)
        self.calls[call] = None
        self._wake_by(call.deadline)
        self._start_or_enqueue(call)
        return call

    def cancel_call(self, call: CallState, now: float) -> None:
        self._now = now
        if call in self.calls:
            self._end_call(call, "canceled")
            self._start_ready_calls(call.lane)

    def finish_attempt(self, call: CallState, node: str, result: AttemptResult, now: float) -> None:
        """Ignores an attempt that has outlived its call."""
        self._now = now
        if call not in self.calls:
            return
        del call.running[node]
        call.downloads.running.pop(node, None)
        call.lane.in_flight_count -= not call.running
        call.may_have_applied |= result.may_have_applied
        self.nodes.record_result(call.request.shard, node, result, now)
        match result.status:
            case "answered":
                self._end_call(call, "answered")
                self._resume_oldest_calls(call.lane)
            case "rejected" | "copy_rejected":
                call.leave_queue()
                if call.rejection is None:
                    self._set_check_time(call, now + _REJECTION_TIMEOUT_MS)
                call.rejection = result.status
                self._continue_call(call, result)
                self._resume_oldest_calls(call.lane)
            case "overloaded":
                call.is_shed = True
                call.failed_nodes.clear()  # Another node would only forward the call to the same leader.
                self._continue_call(call, result)
            case _:
                call.failed_nodes.add(node)
                self._continue_call(call, result)
        self._start_ready_calls(call.lane)

    def record_progress(self, call: CallState, node: str, size: int, now: float) -> bool:
        """Notes that `size` bytes of a large response have arrived, and returns False if the attempt must end."""
        self.nodes.states[node].alive_at = now
        return call in self.calls and call.downloads.record_progress(node, size, now)

    def handle_timeouts(self, now: float) -> None:
        self._now, self.wake_at = now, inf
        for call in list(self.calls):
            if min(call.deadline, call.check_at) <= now:
                self._check_call(call)
            if call in self.calls:
                self._wake_by(min(call.deadline, call.check_at))
        for lane in self._lanes.values():
            if lane.resume_at <= now:
                self._resume_due_call(lane)
            self._start_ready_calls(lane)
            self._wake_by(lane.resume_at)

    def _add_wallet_calls(self, request: CallRequest, difference: int) -> int:
        if request.wallet is None:
            return 0
        self._wallet_call_counts[request.wallet] += difference
        return self._wallet_call_counts[request.wallet] or self._wallet_call_counts.pop(request.wallet)

    def _wake_by(self, time: float) -> None:
        self.wake_at = min(self.wake_at, time)

    def _set_check_time(self, call: CallState, check_at: float) -> None:
        call.check_at = check_at
        self._wake_by(check_at)

    def _continue_call(self, call: CallState, result: AttemptResult) -> None:
        if call.rejection is not None:
            # An attempt that is still running may take effect despite the rejection of another.
            if call.rejection == "rejected" or not call.running:
                self._report_rejection(call)
        elif result.status == "overloaded":
            self._suspend_call(call, result.retry_after_ms)
        elif call.queue is None and self._check_stall(call):
            self._retry_call(call, result.status)

    def _check_call(self, call: CallState) -> None:
        if call.deadline <= self._now:
            self.nodes.avoid_running_nodes(call, self._now)
            self._end_call(call, "timed_out")
        elif call.rejection is not None:
            self._report_rejection(call)
        elif self._check_stall(call):
            self.nodes.avoid_running_nodes(call, self._now)
            self._set_check_time(call, self._now + self.nodes.check_interval_ms)
            if len(call.running) < min(MAX_CONCURRENT_ATTEMPTS, len(self.nodes.states)):
                self._retry_call(call, "failed")

    def _check_stall(self, call: CallState) -> bool:
        """Reports whether every running attempt has stalled. If not, it sets the time of the next check."""
        stall_at = self.nodes.compute_stall_time(call, self._now)
        if stall_at > self._now:
            self._set_check_time(call, stall_at)
        return stall_at <= self._now

    def _retry_call(self, call: CallState, cause: str) -> None:
        is_round_complete = call.count_tried_nodes() == len(self.nodes.states)
        if call.request.kind == "public":
            if not is_round_complete:
                self._start_or_enqueue(call)
            elif not call.running:
                self._end_call(call, "exhausted")
        elif is_round_complete or call.lane.retry_counts[cause] >= self._limits.retries_per_answer:
            self._suspend_call(call, _RETRY_INTERVAL_MS)
        else:
            call.lane.retry_counts[cause] += 1
            self._start_or_enqueue(call)

    def _suspend_call(self, call: CallState, delay_ms: float) -> None:
        call.retry_at = self._now + max(delay_ms, _RETRY_INTERVAL_MS)
        call.lane.resume_at = min(call.lane.resume_at, call.retry_at)
        self._wake_by(call.lane.resume_at)
        self._enqueue_call(call, call.lane.suspended)

    def _resume_oldest_calls(self, lane: Lane) -> None:
        """Follows an answer, which shows that the shard works. It resumes only two calls that got a 429."""
        limit = self._limits.retries_per_answer
        lane.reset_retry_counts()
        while lane.retry_counts["failed"] < limit and lane.suspended:
            lane.retry_counts["failed"] += limit / 2 if lane.suspended[0].is_shed else 1
            self._resume_call(lane.suspended[0])

    def _resume_due_call(self, lane: Lane) -> None:
        """Selects the due call with the fewest attempts, so that one that always fails cannot starve the others.

        Of those it takes the newest, because the oldest may time out before its answer can resume the others.
        """
        due = [call for call in reversed(lane.suspended) if call.retry_at <= self._now]
        if due:
            lane.resume_at = self._now + _RETRY_INTERVAL_MS
            self._resume_call(min(due, key=lambda call: call.attempt_count))
        else:
            lane.resume_at = min((call.retry_at for call in lane.suspended), default=inf)

    def _resume_call(self, call: CallState) -> None:
        """Omits a hedge that has become needless during the suspension."""
        call.leave_queue()
        if self._check_stall(call):
            self._start_or_enqueue(call)

    def _start_or_enqueue(self, call: CallState) -> None:
        """Starts an attempt, unless that would exceed the lane's calls in flight or overtake an older call."""
        lane = call.lane
        is_oldest = not lane.ready or call.sequence < lane.ready[0].sequence
        if call.running or (lane.in_flight_count < lane.max_in_flight and is_oldest):
            self._start_attempt(call)
        else:
            self._enqueue_call(call, lane.ready)

    def _enqueue_call(self, call: CallState, queue: list[CallState]) -> None:
        call.leave_queue()
        if not call.running and len(call.lane.ready) + len(call.lane.suspended) >= self._limits.max_queued:
            self._end_call(call, "queue_full")
        else:
            call.check_at = inf
            call.join_queue(queue)

    def _start_ready_calls(self, lane: Lane) -> None:
        while lane.in_flight_count < lane.max_in_flight and lane.ready:
            oldest = lane.ready[0]
            oldest.leave_queue()
            self._start_attempt(oldest)
        if lane.in_flight_count == 0 and not lane.suspended:
            lane.reset_retry_counts()

    def _start_attempt(self, call: CallState) -> None:
        if call.count_tried_nodes() == len(self.nodes.states):
            call.failed_nodes.clear()
        if not call.running:
            call.lane.in_flight_count += 1
            call.in_flight_since = self._now
        node = self.nodes.choose_node(call, self._now)
        is_repeated_poll = call.request.kind == "poll" and call.attempt_count > 0
        call.running[node] = Attempt(self._now, 0 if is_repeated_poll else call.request.allowance_ms)
        call.attempt_count += 1
        call.is_shed = False
        self._set_check_time(call, self._now + self.nodes.hedge_delay_ms)
        call.output.start_attempt(node)

    def _report_rejection(self, call: CallState) -> None:
        is_ambiguous = call.rejection == "copy_rejected" and (call.may_have_applied or call.running)
        self._end_call(call, "ambiguous" if is_ambiguous else "rejected")

    def _end_call(self, call: CallState, outcome: Outcome) -> None:
        """Leaves it to the caller to start the lane's ready calls."""
        call.leave_queue()
        call.lane.in_flight_count -= bool(call.running)
        del self.calls[call]
        self._add_wallet_calls(call.request, -1)
        call.output.end_call(outcome)
