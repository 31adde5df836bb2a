"""What a client reports about the attempts of its calls."""

import re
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


def find_traceparent(text: str | None) -> str | None:
    """Returns the four fields of a W3C traceparent at the start of `text`. Other text might be no valid header."""
    match = re.match(r"[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}", text or "")
    return match[0] if match else None
