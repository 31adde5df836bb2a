"""What a client reports about the attempts of its calls."""

from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True)
class Attempt:
    """One copy of a call at one node."""

    node_url: str
    method: str
    # The path and query.
    target: str
    seconds: float
    # That of the HTTP response, which is not verified yet. Without a response, `error` says why.
    status: int | None
    error: Exception | None
    server_timing: str | None
    traceparent: str | None


AttemptListener = Callable[[Attempt], object]
TraceparentGetter = Callable[[], str | None]
