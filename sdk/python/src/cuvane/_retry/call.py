"""The state of one call, and of the lane that it shares with calls of its kind."""

from bisect import bisect_left, insort
from dataclasses import dataclass, field
from math import inf
from operator import attrgetter
from typing import Literal, NamedTuple, Protocol

from cuvane._retry.download import DownloadSet

# When the caller must end an attempt, beyond its allowance. A node answers or says 503 within 2 s.
ATTEMPT_TIMEOUT_MS = 5000
# The shard of a call that any node can answer.
NO_SHARD = -1

# Only the first attempt of a poll waits. Each node gets a public call at most once.
CallKind = Literal["payment", "read", "change", "poll", "public"]
# "rejected" holds for every copy of the request, and "copy_rejected" does not deny the effect of another.
# "unavailable" is the response of a reachable node, and "failed" any other error.
AttemptStatus = Literal["answered", "rejected", "copy_rejected", "overloaded", "unavailable", "failed"]
# "ambiguous" means that one copy was rejected, and that another may have taken effect.
Outcome = Literal["answered", "rejected", "ambiguous", "exhausted", "queue_full", "timed_out", "canceled"]

_get_sequence = attrgetter("sequence")


class CallRequest(NamedTuple):
    shard: int
    kind: CallKind
    # Bounds the whole call, including its time in a queue.
    timeout_ms: float
    # How long a healthy node's response may take to begin, beyond the usual.
    allowance_ms: float = 0
    wallet: str | None = None


class AttemptResult(NamedTuple):
    status: AttemptStatus
    # Says that this attempt, or an earlier copy that it reports, may have taken effect.
    may_have_applied: bool = False
    leader: str = ""
    retry_after_ms: float = 0


class Attempt(NamedTuple):
    started_at: float
    allowance_ms: float


class CallOutput(Protocol):
    """Carries out the scheduler's decisions for one call. Its methods must not call the scheduler."""

    def start_attempt(self, node: str) -> None:
        """Must lead to one call of `Scheduler.finish_attempt`."""

    def end_call(self, outcome: Outcome) -> None: ...


class Lane:
    """Holds the calls of one kind to one shard, because a shard can lack a quorum while the others work."""

    def __init__(self, max_in_flight: int) -> None:
        self.max_in_flight = max_in_flight
        self.in_flight_count = 0
        # Ready calls wait for `in_flight_count` to fall, and suspended ones for another call's answer or `resume_at`.
        # Both queues are ordered by age.
        self.ready: list[CallState] = []
        self.suspended: list[CallState] = []
        self.resume_at = inf
        self.reset_retry_counts()

    def reset_retry_counts(self) -> None:
        """The counts are by cause, because retries after a 503 must not delay a failover."""
        self.retry_counts = {"failed": 0.0, "unavailable": 0.0}


@dataclass(eq=False)
class CallState:
    request: CallRequest
    output: CallOutput
    lane: Lane
    sequence: int
    deadline: float
    queue: "list[CallState] | None" = None
    # When the running attempts may have stalled.
    check_at: float = inf
    # When a timer may resume the suspended call.
    retry_at: float = 0
    running: dict[str, Attempt] = field(default_factory=dict)
    attempt_count: int = 0
    in_flight_since: float = 0
    # The nodes whose attempts have ended in this round. A round asks each node at most once.
    failed_nodes: set[str] = field(default_factory=set)
    downloads: DownloadSet = field(default_factory=DownloadSet)
    # The status of the latest rejection, after which no attempt starts.
    rejection: AttemptStatus | None = None
    is_shed: bool = False
    may_have_applied: bool = False

    def has_tried(self, node: str) -> bool:
        return node in self.running or node in self.failed_nodes

    def count_tried_nodes(self) -> int:
        return len(self.running) + len(self.failed_nodes)

    def join_queue(self, queue: "list[CallState]") -> None:
        self.queue = queue
        insort(queue, self, key=_get_sequence)

    def leave_queue(self) -> None:
        if self.queue is not None:
            del self.queue[bisect_left(self.queue, self.sequence, key=_get_sequence)]
            self.queue = None
