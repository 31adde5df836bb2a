// Times are milliseconds on a monotonic clock, and a node is its URL.

import { DownloadSet } from "./download.js";

/** When the caller must end an attempt, beyond its allowance. A node answers or says 503 within 2 s. */
export const ATTEMPT_TIMEOUT_MS = 5000;
/** The shard of a call that any node can answer. */
export const NO_SHARD = -1;

/**
 * Separates the calls to one shard into lanes, so that a freeze never waits behind payments or reads.
 * Only the first attempt of a poll waits. Each node gets a public call at most once.
 */
export type CallClass = "payment" | "read" | "change" | "poll" | "public";

export interface CallRequest {
  shard: number;
  class: CallClass;
  /** Identifies the wallet of a payment. */
  wallet?: string;
  /** Bounds the whole call, including its time in the queue. */
  timeoutMs: number;
  /** How long a healthy node's response may take to begin, beyond the usual. */
  allowanceMs: number;
  /** Makes an answer resume only one such call, because a burst of TLS handshakes would block the event loop. */
  needsOwnConnection?: boolean;
}

/**
 * The end of an attempt. "rejected" holds for every copy of the request, and "copy_rejected" does not deny the effect
 * of another. "unavailable" is the response of a reachable node, and "failed" any other error.
 */
export type AttemptResult =
  | { status: "answered"; leader: string }
  | {
      status: "rejected" | "copy_rejected" | "overloaded" | "unavailable" | "failed";
      /** Says that this attempt, or an earlier copy that it reports, may have taken effect. */
      mayHaveApplied: boolean;
      /** Counts only with "overloaded". That of a 503 would make a call miss the end of an outage. */
      retryAfterMs?: number;
    };

/** "ambiguous" means that one copy was rejected, and that another may have taken effect. */
export type Outcome = "answered" | "rejected" | "ambiguous" | "exhausted" | "queue_full" | "timed_out" | "canceled";

/** Carries out the scheduler's decisions for one call. Its methods must not call the scheduler. */
export interface CallOutput {
  /** Must lead to one call of `Scheduler.finish`. */
  startAttempt: (node: string) => void;
  endCall: (outcome: Outcome) => void;
}

export interface Attempt {
  startedAt: number;
  allowanceMs: number;
}

/** Holds the calls of one class to one shard, because a shard can be without a quorum while the others work. */
export class Lane {
  /** The number of calls with a running attempt. */
  inFlightCount = 0;
  /** These calls wait until `inFlightCount` falls. Both queues are ordered by age. */
  readonly ready: CallState[] = [];
  /** These calls wait for an answer to another call, or for `resumeAt`. */
  readonly suspended: CallState[] = [];
  /** The retries since the last answer, by cause. Those after a 503 must not delay a failover. */
  retryCounts = { failed: 0, unavailable: 0 };
  resumeAt = Infinity;

  constructor(readonly maxInFlight: number) {}
}

export class CallState {
  /** The queue of `lane` that holds the call. */
  queue?: CallState[];
  /** When the running attempts may have stalled. */
  checkAt = Infinity;
  /** When a timer may resume the suspended call. */
  retryAt = 0;
  readonly running = new Map<string, Attempt>();
  attemptCount = 0;
  /** When `running` last stopped being empty. */
  inFlightSince = 0;
  /** The nodes whose attempts have ended in this round. A round asks each node at most once. */
  failedNodes: string[] = [];
  readonly downloads = new DownloadSet();
  /** The status of the latest rejection, after which no attempt starts. */
  rejection?: "rejected" | "copy_rejected";
  isShed = false;
  mayHaveApplied = false;

  constructor(
    readonly request: CallRequest,
    readonly output: CallOutput,
    readonly lane: Lane,
    readonly sequence: number,
    readonly deadline: number,
  ) {}

  hasTried(node: string): boolean {
    return this.running.has(node) || this.failedNodes.includes(node);
  }

  countTriedNodes(): number {
    return this.running.size + this.failedNodes.length;
  }

  joinQueue(queue: CallState[]): void {
    this.queue = queue;
    queue.splice(this.#countOlderCalls(queue), 0, this);
  }

  leaveQueue(): void {
    this.queue?.splice(this.#countOlderCalls(this.queue), 1);
    this.queue = undefined;
  }

  #countOlderCalls(queue: CallState[]): number {
    let [low, high] = [0, queue.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      [low, high] = (queue[middle] as CallState).sequence < this.sequence ? [middle + 1, high] : [low, middle];
    }
    return low;
  }
}
