/** The number of extra attempts that can be saved up. */
const MAX_BALANCE = 32;
/** The time that earns one extra attempt. It is all that an outage earns. */
const PROBE_INTERVAL_MS = 100;
/** What an answer to a first attempt earns. It bounds the load that useless hedges add. */
export const FIRST_ANSWER_CREDIT = 0.1;
/**
 * What an answer to an extra attempt earns. Such an answer shows that retrying works, so the calls that have
 * waited through an outage follow within a few round trips.
 */
export const EXTRA_ANSWER_CREDIT = 8;

/**
 * The cause of an extra attempt: no valid answer, a 429, a 503, or any of these in a long poll. Each class has its
 * own budget, so that a failover never waits behind calls that a working node has turned away, or behind long polls.
 */
export type AttemptClass = "failover" | "overloaded" | "unavailable" | "longPoll";
/** The budgets of all calls to one shard. */
export type ShardBudgets = Record<AttemptClass, RetryBudget>;

export function createShardBudgets(): ShardBudgets {
  return {
    failover: new RetryBudget(),
    overloaded: new RetryBudget(),
    unavailable: new RetryBudget(),
    longPoll: new RetryBudget(),
  };
}

/** Paces the extra attempts of one class. */
export class RetryBudget {
  #balance = MAX_BALANCE;
  #updatedAt = performance.now();
  /** Is in the order of insertion. */
  readonly #waiters = new Set<() => void>();
  #hasTimer = false;
  /**
   * Alternates. The oldest waiter may be about to time out, and would then earn no credit, but serving only the
   * newest could starve it.
   */
  #grantsNewest = false;

  /** Calls `start` as soon as the budget allows, which may be at once. */
  requestAttempt(start: () => void): void {
    this.#waiters.add(start);
    this.addCredit(0);
  }

  withdrawRequest(start: () => void): void {
    this.#waiters.delete(start);
  }

  addCredit(credit: number): void {
    const now = performance.now();
    this.#balance = Math.min(this.#balance + credit + (now - this.#updatedAt) / PROBE_INTERVAL_MS, MAX_BALANCE);
    this.#updatedAt = now;
    const queue = this.#balance >= 1 ? [...this.#waiters] : [];
    for (let oldest = 0, newest = queue.length - 1; oldest <= newest && this.#balance >= 1;) {
      this.#grantsNewest = !this.#grantsNewest;
      const start = queue[this.#grantsNewest ? newest-- : oldest++];
      if (start !== undefined && this.#waiters.delete(start)) {
        this.#balance--;
        start();
      }
    }
    if (this.#waiters.size > 0) {
      this.#scheduleProbe();
    }
  }

  #scheduleProbe(): void {
    if (!this.#hasTimer) {
      this.#hasTimer = true;
      setTimeout(() => {
        this.#hasTimer = false;
        this.addCredit(0);
      }, PROBE_INTERVAL_MS).unref();
    }
  }
}
