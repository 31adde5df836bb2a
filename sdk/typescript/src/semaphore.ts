import { addAbortListener, removeAbortListener } from "./abort.js";

/** Bounds the number of concurrent operations. Waiters get their permits in order of arrival. */
export class Semaphore {
  readonly #waiters = new Set<() => void>();
  /** Yields the oldest waiter. A new iterator would scan the deleted entries each time. */
  readonly #iterator = this.#waiters.values();

  constructor(private permitCount: number) {}

  tryAcquire(): boolean {
    const hasPermit = this.permitCount > 0;
    this.permitCount -= Number(hasPermit);
    return hasPermit;
  }

  /** Waits for a permit. If `signal` aborts first, it throws the reason and holds none. */
  async acquire(signal: AbortSignal): Promise<void> {
    signal.throwIfAborted();
    if (this.tryAcquire()) {
      return;
    }
    await new Promise<void>((resolve, reject) => {
      const grantPermit = (): void => {
        endWait();
        resolve();
      };
      const handleAbort = (): void => {
        endWait();
        reject(signal.reason as Error);
      };
      const endWait = (): void => {
        this.#waiters.delete(grantPermit);
        removeAbortListener(signal, handleAbort);
      };
      this.#waiters.add(grantPermit);
      addAbortListener(signal, handleAbort);
    });
  }

  release(): void {
    if (this.#waiters.size > 0) {
      this.#iterator.next().value?.();
    } else {
      this.permitCount++;
    }
  }
}
