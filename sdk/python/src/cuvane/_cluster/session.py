"""The state that all calls to one cluster share. It runs their scheduler on the event loop's clock."""

import asyncio
import random
import ssl
from collections.abc import Callable
from math import inf
from typing import TypeVar

import httpx

from cuvane._cluster.clock import ClusterClock
from cuvane._errors import ProblemError, QuotaError
from cuvane._http import ConnectionPool, Response
from cuvane._retry.call import ATTEMPT_TIMEOUT_MS
from cuvane._retry.nodes import NodeSet, NodeState
from cuvane._retry.scheduler import LaneLimits, Scheduler
from cuvane._runtime import TaskSet, read_monotonic_ms
from cuvane._text import Document, check_type, decode_object, format_value
from cuvane._trace import AttemptListener, TraceparentGetter

T = TypeVar("T")

# Each call in flight needs a connection, so far fewer run at once than in the other SDKs.
LANE_LIMITS = LaneLimits(max_in_flight=64, max_queued=65_536, max_calls_per_wallet=32, retries_per_answer=32)
MAX_NODE_COUNT = 2048
# Bounds the time that the checks of timeouts take, because each visits all calls.
_MIN_TIMER_INTERVAL_MS = 10


def parse_node_url(text: object) -> str | None:
    """Returns the origin of `text`, if it has the form https://host:port."""
    try:
        url = httpx.URL(check_type("the URL", text, str))
    except (httpx.InvalidURL, ValueError):
        return None
    is_origin = url.scheme == "https" and url.raw_host and url.raw_path == b"/" and not (url.userinfo or url.fragment)
    return f"https://{url.netloc.decode()}" if is_origin else None


def get_retry_after_ms(response: Response) -> int:
    text = response.headers.get("Retry-After", "")
    return 1000 * int(text) if text.isascii() and text.isdigit() and len(text) <= 6 else 0


def decode_response(response: Response) -> Document:
    """Returns a node's JSON object, or raises its problem."""
    try:
        document = decode_object(response.body)
    except ValueError:
        document = {}
    if document and response.status in (200, 202, 422):
        return document
    if not isinstance(document.get("code"), str) or document.get("status") != response.status:
        raise ValueError(f"HTTP status {response.status} with body {format_value(response.body[:160])}")
    if document["code"] == "quota_exceeded":
        raise QuotaError(document, get_retry_after_ms(response) / 1000)
    raise ProblemError(document)


class Session:
    def __init__(self, ssl_context: ssl.SSLContext | None, hedge_delay_ms: float, timeout_ms: float) -> None:
        self.timeout_ms = timeout_ms
        self.tasks = TaskSet()
        self.node_pool = ConnectionPool(self.tasks, ssl_context)
        # For relays and RPC servers, which the cluster's CA must not be able to impersonate.
        self.service_pool = ConnectionPool(self.tasks)
        self.clock = ClusterClock()
        # The time of the latest verified recovery of each shard that has had one, in Unix milliseconds.
        self.recovery_times: dict[int, int] = {}
        self.nodes = NodeSet(hedge_delay_ms, random.SystemRandom().randrange, self._start_probe)
        self.scheduler = Scheduler(self.nodes, LANE_LIMITS)
        self.get_traceparent: TraceparentGetter | None = None
        self.on_attempt: AttemptListener | None = None
        self.is_closed = False
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = inf
        self._checked_at = -inf

    def check_usable(self) -> None:
        if self.is_closed:
            raise RuntimeError("the client is closed")
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("the client belongs to another event loop or process: connect again in this one")

    def add_node(self, text: object) -> str | None:
        """Returns the node's canonical URL, or None if `text` is invalid or there are too many nodes."""
        states = self.nodes.states
        url = text if isinstance(text, str) and text in states else parse_node_url(text)
        if url is not None and url not in states and len(states) < MAX_NODE_COUNT:
            states[url] = NodeState()
        return url if url in states else None

    def update_scheduler(self, apply_input: Callable[[float], T]) -> T:
        """Calls `apply_input` with the current time, and then sets the timer to the scheduler's wake time."""
        now = read_monotonic_ms()
        result = apply_input(now)
        timer_at = max(self.scheduler.wake_at, self._checked_at + _MIN_TIMER_INTERVAL_MS)
        if timer_at < self._timer_at:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at = timer_at
            self._timer = self._loop.call_later((timer_at - now) / 1000, self._handle_timer)
        return result

    async def close(self) -> None:
        self.is_closed = True
        if asyncio.get_running_loop() is not self._loop:
            return  # A forked process must leave its parent's connections alone.
        for call in list(reversed(self.scheduler.calls)):
            self.scheduler.cancel_call(call, read_monotonic_ms())
        if self._timer is not None:
            self._timer.cancel()
        await self.tasks.cancel_tasks()
        await self.node_pool.close()
        await self.service_pool.close()

    def _handle_timer(self) -> None:
        self._timer_at, self._checked_at = inf, read_monotonic_ms()
        self.update_scheduler(self.scheduler.handle_timeouts)

    def _start_probe(self, node: str) -> None:
        self.tasks.start_task(self._probe_node(node))

    async def _probe_node(self, node: str) -> None:
        await self.node_pool.send_request("GET", f"{node}/healthz", timeout_ms=ATTEMPT_TIMEOUT_MS, max_size=1 << 16)
        self.nodes.record_probe_answer(node, read_monotonic_ms())
