/** The period at which a backlog is measured, and also the wait to which a runaway's is limited. */
const BACKLOG_INTERVAL_MS = 1000;
/** The number of intervals in a row in which the backlog of a runaway has grown. */
const MIN_GROWTH_COUNT = 2;

/**
 * Detects a caller that keeps sending more calls than a working shard answers. A burst, a pool of workers and an
 * outage's backlog are no runaways: they stop growing, or get no answers.
 */
export class BacklogMeter {
  /** The answers in the current interval. */
  answerCount = 0;
  #startedAt = 0;
  #startingLength = 0;
  /** Stays at `MIN_GROWTH_COUNT` until the backlog or the answers end. */
  #growthCount = 0;
  /** The number of answers in an interval, if the caller is a runaway. */
  #maxLength = Infinity;

  /** Reports whether a new call may join `length` waiting ones. */
  admitCall(length: number, now: number): boolean {
    const elapsedMs = now - this.#startedAt;
    if (length === 0 || elapsedMs >= BACKLOG_INTERVAL_MS) {
      this.#growthCount = length === 0 ? 0 : this.#countGrowth(length);
      const answerRate = Math.max(1, Math.floor((this.answerCount * BACKLOG_INTERVAL_MS) / elapsedMs));
      this.#maxLength = this.#growthCount === MIN_GROWTH_COUNT ? answerRate : Infinity;
      [this.#startedAt, this.#startingLength, this.answerCount] = [now, length, 0];
    }
    return length < this.#maxLength;
  }

  #countGrowth(length: number): number {
    if (this.answerCount === 0) {
      return -1; // The next interval may still include a part of this outage.
    }
    const hasGrown = this.#maxLength < Infinity || 10 * (length - this.#startingLength) > this.answerCount;
    return hasGrown ? Math.min(this.#growthCount + 1, MIN_GROWTH_COUNT) : 0;
  }
}
