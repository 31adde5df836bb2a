"""Keeps the fastest of one call's large responses."""

from dataclasses import dataclass

# Lets a call pass two nodes that hang or are slow.
MAX_CONCURRENT_ATTEMPTS = 3
# How long a large transfer may delay its own data, or a probe, before the call is hedged.
STALL_TIMEOUT_MS = 1000
_COMPARISON_INTERVAL_MS = 800
# Weighs a download's rate against the bytes that it has already received.
_PROJECTED_INTERVAL_COUNT = 4


@dataclass
class _Download:
    size: int
    compared_size: int
    progress_at: float
    is_canceled: bool = False

    def is_active(self, now: float) -> bool:
        return not self.is_canceled and now - self.progress_at < STALL_TIMEOUT_MS

    def project_size(self) -> int:
        return self.size + _PROJECTED_INTERVAL_COUNT * (self.size - self.compared_size)


class DownloadSet:
    """A slow download is hedged like any attempt, because its rate does not show whose link is slow."""

    def __init__(self) -> None:
        self.running: dict[str, _Download] = {}
        self._sources: set[str] = set()
        self._compared_at = 0.0

    def record_progress(self, node: str, size: int, now: float) -> bool:
        """Returns False if the attempt must end."""
        is_new = node not in self.running
        current = self.running.setdefault(node, _Download(size, size, now))
        current.size, current.progress_at = size, now
        self._sources.add(node)
        if is_new or now - self._compared_at >= _COMPARISON_INTERVAL_MS:
            if not is_new:
                active = [download for download in self.running.values() if download.is_active(now)]
                for slower in sorted(active, key=_Download.project_size, reverse=True)[1:]:
                    slower.is_canceled = True
            self._compared_at = now
            for download in self.running.values():
                download.compared_size = download.size
        return not current.is_canceled

    def is_selected(self, node: str, now: float) -> bool:
        """Reports whether the response keeps arriving, and so many nodes have begun one that one of them is healthy."""
        download = self.running.get(node)
        return download is not None and download.is_active(now) and len(self._sources) >= MAX_CONCURRENT_ATTEMPTS
