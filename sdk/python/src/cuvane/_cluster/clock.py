"""The client's estimate of the cluster's time."""

from cuvane._runtime import read_monotonic_ms, read_unix_ms

# The cluster accepts requests from a clock that differs from its own by this much.
MAX_CLOCK_SKEW_MS = 300_000


class ClusterClock:
    """Follows the latest time that a node has reported. That has no proof, so it stays near the local clock."""

    def __init__(self) -> None:
        self._offset_ms: float | None = None

    def record_time(self, cluster_time: object) -> None:
        if type(cluster_time) is int and 0 < cluster_time < 2**53:
            self._offset_ms = cluster_time - read_monotonic_ms()

    def estimate_time(self) -> int:
        """Returns Unix milliseconds."""
        local_time = read_unix_ms()
        estimate = local_time if self._offset_ms is None else round(read_monotonic_ms() + self._offset_ms)
        return min(max(estimate, local_time - MAX_CLOCK_SKEW_MS), local_time + MAX_CLOCK_SKEW_MS)
