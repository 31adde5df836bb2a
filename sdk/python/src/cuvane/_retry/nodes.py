"""Chooses the node for each attempt, and detects stalls. Its knowledge is only a hint, since every node forwards."""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from cuvane._retry.call import ATTEMPT_TIMEOUT_MS, NO_SHARD, Attempt, AttemptResult, CallState
from cuvane._retry.download import STALL_TIMEOUT_MS

# How long a node that failed is tried only after all others.
_AVOID_MS = 5000
_MIN_CHECK_INTERVAL_MS = 400
# Bounds the time that a node gains by answering its probes slowly.
_MAX_PROBE_LATENCY_MS = 2000


@dataclass
class NodeState:
    answered_at: float = -inf
    # The latest sign that the node serves calls, so that those that it holds are only queued.
    active_at: float = -inf
    # The latest answer to a probe, or part of a large response.
    alive_at: float = -inf
    chosen_at: float = 0
    avoid_until: float = 0
    # Says that the node is avoided only because it was "unavailable".
    is_unavailable: bool = False
    probed_at: float = -inf
    probe_latency_ms: float | None = None


class NodeSet:
    def __init__(
        self, hedge_delay_ms: float, draw_index: Callable[[int], int], start_probe: Callable[[str], None]
    ) -> None:
        """`start_probe` leads to `record_probe_answer` if the node answers a request that needs no work."""
        self.states: dict[str, NodeState] = {}
        self.leaders: dict[int, str] = {}
        self.hedge_delay_ms = hedge_delay_ms
        self.check_interval_ms = max(hedge_delay_ms, _MIN_CHECK_INTERVAL_MS)
        self._draw_index = draw_index
        self._start_probe = start_probe
        # The estimate for a node that has answered no probe.
        self._probe_latency_ms = 0.0

    def record_probe_answer(self, node: str, now: float) -> None:
        state = self.states[node]
        state.alive_at = now
        state.probe_latency_ms = self._probe_latency_ms = min(now - state.probed_at, _MAX_PROBE_LATENCY_MS)

    def record_result(self, shard: int, node: str, result: AttemptResult, now: float) -> None:
        state = self.states[node]
        if result.status in ("unavailable", "failed"):
            state.avoid_until, state.is_unavailable = now + _AVOID_MS, result.status == "unavailable"
        else:
            state.answered_at = state.active_at = now
            state.avoid_until = 0
        if result.status == "answered" and shard != NO_SHARD:
            self.leaders[shard] = result.leader
            if self.states[result.leader].is_unavailable:
                self.states[result.leader].avoid_until = 0  # One follower would otherwise forward a whole backlog.

    def avoid_running_nodes(self, call: CallState, now: float) -> None:
        """Spares a node that has answered another call meanwhile."""
        for node, attempt in call.running.items():
            state = self.states[node]
            if state.answered_at <= attempt.started_at:
                state.avoid_until, state.is_unavailable = now + _AVOID_MS, False

    def choose_node(self, call: CallState, now: float) -> str:
        """Of the untried nodes, prefers the leader, then a random healthy one, then the least recently chosen."""
        leader = self.leaders.get(call.request.shard)
        if leader is not None and self.states[leader].avoid_until <= now and not call.has_tried(leader):
            return leader
        nodes = list(self.states)
        offset = self._draw_index(len(nodes))
        untried = [node for node in nodes[offset:] + nodes[:offset] if not call.has_tried(node)]
        for node in untried:
            if self.states[node].avoid_until <= now:
                return node
        avoided = min(untried, key=lambda node: self.states[node].chosen_at)
        self.states[avoided].chosen_at = now
        return avoided

    def compute_stall_time(self, call: CallState, now: float) -> float:
        """Returns the earliest time at which every running attempt counts as stalled. It may start probes."""
        times = (self._compute_attempt_stall_time(call, node, attempt, now) for node, attempt in call.running.items())
        return max(times, default=-inf)

    def _compute_attempt_stall_time(self, call: CallState, node: str, attempt: Attempt, now: float) -> float:
        state, hedge_at = self.states[node], attempt.started_at + self.hedge_delay_ms
        is_selected = call.downloads.is_selected(node, now)
        if now < hedge_at or (node in call.downloads.running and not is_selected):
            return hedge_at
        if is_selected:
            return now + self.check_interval_ms
        if attempt.allowance_ms == 0:
            # A faulty node can answer all calls but this one. The call passes two such nodes within 2 s.
            return min(state.active_at + self.hedge_delay_ms, call.in_flight_since + 2.5 * self.hedge_delay_ms)
        latency_ms = self._probe_latency_ms if state.probe_latency_ms is None else state.probe_latency_ms
        probe_timeout_ms = max(1.5 * self.check_interval_ms, STALL_TIMEOUT_MS if call.request.kind == "change" else 0)
        is_held = now < hedge_at + attempt.allowance_ms + latency_ms
        is_alive = is_held and self._probe_node(node, probe_timeout_ms + latency_ms, now)
        return now + self.check_interval_ms if is_alive else now

    def _probe_node(self, node: str, timeout_ms: float, now: float) -> bool:
        """Reports whether `node` has left no probe unanswered for `timeout_ms`. All calls share one probe at a time."""
        state = self.states[node]
        age_ms = now - state.probed_at
        if state.probed_at > max(state.alive_at, state.answered_at) and age_ms < timeout_ms + ATTEMPT_TIMEOUT_MS:
            return age_ms < timeout_ms
        if min(age_ms, now - state.answered_at) > self.check_interval_ms / 2:
            state.probed_at = now
            self._start_probe(node)
        return True
