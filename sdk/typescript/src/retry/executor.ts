import { randomInt } from "node:crypto";

import { Scheduler } from "./scheduler.js";

/** The limits of each lane. They equal those of the Go SDK. */
export const LANE_LIMITS = { maxInFlight: 4096, maxQueued: 65_536, maxCallsPerWallet: 512, retriesPerAnswer: 32 };
/** Bounds the time that ticks take, because each visits all calls. */
const MIN_TICK_INTERVAL_MS = 10;

/** Runs a scheduler on the real clock. Its one timer keeps the process alive only while there are calls. */
export class Executor {
  readonly scheduler: Scheduler;
  #timer?: NodeJS.Timeout;
  #tickAt = Infinity;
  #tickedAt = -Infinity;

  /** `probeNode` makes a request that needs no work. */
  constructor(hedgeDelayMs: number, probeNode: (node: string) => Promise<unknown>) {
    this.scheduler = new Scheduler({
      ...LANE_LIMITS,
      hedgeDelayMs,
      drawIndex: (count) => randomInt(count),
      startProbe: (node) => {
        probeNode(node).then(
          () => this.scheduler.nodes.recordProbeAnswer(node, performance.now()),
          () => undefined, // The probe stays unanswered.
        );
      },
    });
  }

  /** Gives the scheduler an input that may change its wake time. */
  update<T>(applyInput: (scheduler: Scheduler, now: number) => T): T {
    const now = performance.now();
    const result = applyInput(this.scheduler, now);
    const tickAt = Math.max(this.scheduler.wakeAt, this.#tickedAt + MIN_TICK_INTERVAL_MS);
    if (tickAt < this.#tickAt) {
      clearTimeout(this.#timer);
      this.#tickAt = tickAt;
      this.#timer = setTimeout(() => this.#tick(), Math.max(Math.ceil(tickAt - now), 0));
    }
    if (this.scheduler.hasCalls()) {
      this.#timer?.ref();
    } else {
      this.#timer?.unref();
    }
    return result;
  }

  #tick(): void {
    this.update((scheduler, now) => {
      this.#tickAt = Infinity;
      this.#tickedAt = now;
      scheduler.tick(now);
    });
  }
}
