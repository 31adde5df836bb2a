/** The cluster accepts requests from a clock that differs from its own by this much. */
const MAX_CLOCK_SKEW_MS = 300_000;

/**
 * Estimates the cluster's time from the latest one that a node has reported. That has no proof, so the estimate
 * stays within MAX_CLOCK_SKEW_MS of the local clock.
 */
export class ClusterClock {
  /** Converts `performance.now()` to the cluster's time. */
  #offsetMs?: number;

  /** Ignores a `clusterTime` that is absent or not an integer. */
  recordTime(clusterTime: number | undefined): void {
    if (Number.isSafeInteger(clusterTime)) {
      this.#offsetMs = Number(clusterTime) - performance.now();
    }
  }

  /** Returns Unix milliseconds. */
  estimateTime(): number {
    const localTime = Date.now();
    const estimate = this.#offsetMs === undefined ? localTime : Math.round(performance.now() + this.#offsetMs);
    return Math.min(Math.max(estimate, localTime - MAX_CLOCK_SKEW_MS), localTime + MAX_CLOCK_SKEW_MS);
  }
}
