// A port of the Go package internal/lib/retry, which explains the rules. Both pass the same test vectors.

import { CallState, Lane, type AttemptResult, type CallOutput, type CallRequest, type Outcome } from "./call.js";
import { MAX_CONCURRENT_ATTEMPTS } from "./download.js";
import { NodeSet, type NodeSetConfig } from "./nodes.js";

/** The time between the retries of a lane that gets no answers. */
const RETRY_INTERVAL_MS = 100;
/** How long a call waits for its other attempts after "copy_rejected". */
const REJECTION_TIMEOUT_MS = 1000;

/** The limits apply to each lane. */
export interface SchedulerConfig extends NodeSetConfig {
  maxInFlight: number;
  maxQueued: number;
  /** Keeps a runaway agent from filling its lane. Further calls get another one. */
  maxCallsPerWallet: number;
  /** The number of retries and hedges that a lane starts at once after each answer. */
  retriesPerAnswer: number;
}

/** Decides when and where a client sends the attempts of its calls. It has no I/O and no clock. */
export class Scheduler {
  readonly nodes: NodeSet;
  /** When `tick` is next needed. */
  wakeAt = Infinity;
  /** The time of the current input. */
  #now = 0;
  /** Is ordered by age. */
  readonly #calls = new Set<CallState>();
  #lastSequence = 0;
  readonly #lanes = new Map<string, Lane>();
  readonly #walletCallCounts = new Map<string, number>();

  constructor(private readonly config: SchedulerConfig) {
    this.nodes = new NodeSet(config);
  }

  hasCalls(): boolean {
    return this.#calls.size > 0;
  }

  submit(request: CallRequest, output: CallOutput, now: number): CallState {
    this.#now = now;
    const lane = this.#getLane(request, this.#addWalletCalls(request, 1) > this.config.maxCallsPerWallet);
    const call = new CallState(request, output, lane, ++this.#lastSequence, now + request.timeoutMs);
    this.#calls.add(call);
    this.#wakeBy(call.deadline);
    this.#startOrEnqueue(call);
    return call;
  }

  cancel(call: CallState, now: number): void {
    this.#now = now;
    if (this.#calls.has(call)) {
      this.#endCall(call, "canceled");
      this.#startReadyCalls(call.lane);
    }
  }

  /** Reports the end of an attempt. It ignores one that has outlived its call. */
  finish(call: CallState, node: string, result: AttemptResult, now: number): void {
    this.#now = now;
    if (!this.#calls.has(call)) {
      return;
    }
    call.running.delete(node);
    call.lane.inFlightCount -= Number(call.running.size === 0);
    call.downloads.recordEnd(node);
    call.mayHaveApplied ||= result.status !== "answered" && result.mayHaveApplied;
    this.nodes.recordResult(call.request.shard, node, result, now);
    switch (result.status) {
      case "answered":
        this.#endCall(call, "answered");
        this.#resumeOldestCalls(call.lane);
        break;
      case "rejected":
      case "copy_rejected":
        call.leaveQueue();
        if (call.rejection === undefined) {
          this.#setCheckTime(call, now + REJECTION_TIMEOUT_MS);
        }
        call.rejection = result.status;
        this.#continueCall(call, result);
        this.#resumeOldestCalls(call.lane);
        break;
      case "overloaded":
        call.isShed = true;
        call.failedNodes = []; // Another node would only forward the call to the same leader.
        this.#continueCall(call, result);
        break;
      default:
        call.failedNodes.push(node);
        this.#continueCall(call, result);
    }
    this.#startReadyCalls(call.lane);
  }

  /**
   * Notes that `size` bytes of a large response have arrived. It returns false if the attempt must end, because
   * another one is faster or because it would slow the next call.
   */
  recordProgress(call: CallState, node: string, size: number, now: number): boolean {
    this.nodes.recordLiveness(node, now);
    return this.#calls.has(call) && call.downloads.recordProgress(node, size, now);
  }

  /** Handles the timeouts that have passed. */
  tick(now: number): void {
    this.#now = now;
    this.wakeAt = Infinity;
    for (const call of this.#calls) {
      if (Math.min(call.deadline, call.checkAt) <= now) {
        this.#checkCall(call);
      }
      if (this.#calls.has(call)) {
        this.#wakeBy(Math.min(call.deadline, call.checkAt));
      }
    }
    for (const lane of this.#lanes.values()) {
      if (lane.resumeAt <= now) {
        this.#resumeDueCall(lane);
      }
      this.#startReadyCalls(lane);
      this.#wakeBy(lane.resumeAt);
    }
  }

  /** Returns the wallet's new number of calls. */
  #addWalletCalls({ wallet }: CallRequest, difference: number): number {
    if (wallet === undefined) {
      return 0;
    }
    const count = (this.#walletCallCounts.get(wallet) ?? 0) + difference;
    if (count > 0) {
      this.#walletCallCounts.set(wallet, count);
    } else {
      this.#walletCallCounts.delete(wallet);
    }
    return count;
  }

  #getLane(request: CallRequest, isExcess: boolean): Lane {
    const key = `${request.shard} ${request.class} ${isExcess ? "excess" : ""}`;
    let lane = this.#lanes.get(key);
    if (lane === undefined) {
      // A waiting poll is no work for a node.
      lane = new Lane(this.config.maxInFlight + (request.class === "poll" ? this.config.maxQueued : 0));
      this.#lanes.set(key, lane);
    }
    return lane;
  }

  #wakeBy(time: number): void {
    this.wakeAt = Math.min(this.wakeAt, time);
  }

  #setCheckTime(call: CallState, checkAt: number): void {
    call.checkAt = checkAt;
    this.#wakeBy(checkAt);
  }

  /** Takes the next step of a call whose attempt has ended without an answer. */
  #continueCall(call: CallState, result: AttemptResult): void {
    if (call.rejection !== undefined) {
      // An attempt that is still running may take effect despite the rejection of another.
      if (call.rejection === "rejected" || call.running.size === 0) {
        this.#reportRejection(call);
      }
    } else if (result.status === "overloaded") {
      this.#suspendCall(call, result.retryAfterMs ?? 0);
    } else if (call.queue === undefined && this.#checkStall(call)) {
      this.#retryCall(call, result.status === "unavailable" ? "unavailable" : "failed");
    }
  }

  #checkCall(call: CallState): void {
    if (call.deadline <= this.#now) {
      this.nodes.avoidRunningNodes(call, this.#now);
      this.#endCall(call, "timed_out");
    } else if (call.rejection !== undefined) {
      this.#reportRejection(call);
    } else if (this.#checkStall(call)) {
      this.nodes.avoidRunningNodes(call, this.#now);
      this.#setCheckTime(call, this.#now + this.nodes.checkIntervalMs);
      if (call.running.size < Math.min(MAX_CONCURRENT_ATTEMPTS, this.nodes.size)) {
        this.#retryCall(call, "failed");
      }
    }
  }

  /** Reports whether every running attempt has stalled. If not, it sets the time of the next check. */
  #checkStall(call: CallState): boolean {
    const stallAt = this.nodes.computeStallTime(call, this.#now);
    if (stallAt > this.#now) {
      this.#setCheckTime(call, stallAt);
    }
    return stallAt <= this.#now;
  }

  #retryCall(call: CallState, cause: "failed" | "unavailable"): void {
    const isRoundComplete = call.countTriedNodes() === this.nodes.size;
    if (call.request.class === "public") {
      if (!isRoundComplete) {
        this.#startOrEnqueue(call);
      } else if (call.running.size === 0) {
        this.#endCall(call, "exhausted");
      }
    } else if (isRoundComplete || call.lane.retryCounts[cause] >= this.config.retriesPerAnswer) {
      this.#suspendCall(call, RETRY_INTERVAL_MS);
    } else {
      call.lane.retryCounts[cause]++;
      this.#startOrEnqueue(call);
    }
  }

  #suspendCall(call: CallState, delayMs: number): void {
    const { lane } = call;
    call.retryAt = this.#now + Math.max(delayMs, RETRY_INTERVAL_MS);
    lane.resumeAt = Math.min(lane.resumeAt, call.retryAt);
    this.#wakeBy(lane.resumeAt);
    this.#enqueue(call, lane.suspended);
  }

  /** Follows an answer, which shows that the shard works. It resumes only two calls that got a 429. */
  #resumeOldestCalls(lane: Lane): void {
    const { retriesPerAnswer } = this.config;
    lane.retryCounts = { failed: 0, unavailable: 0 };
    while (lane.retryCounts.failed < retriesPerAnswer && lane.suspended[0] !== undefined) {
      const oldest = lane.suspended[0];
      const resumedCount = oldest.request.needsOwnConnection ? 1 : oldest.isShed ? 2 : retriesPerAnswer;
      lane.retryCounts.failed += retriesPerAnswer / resumedCount;
      this.#resumeCall(oldest);
    }
  }

  /**
   * Selects the due call with the fewest attempts, so that one that always fails cannot starve the others.
   * Of those it takes the newest, because the oldest may time out before its answer can resume the others.
   */
  #resumeDueCall(lane: Lane): void {
    let due: CallState | undefined;
    lane.resumeAt = Infinity;
    for (const call of lane.suspended) {
      lane.resumeAt = Math.min(lane.resumeAt, call.retryAt);
      if (call.retryAt <= this.#now && call.attemptCount <= (due?.attemptCount ?? Infinity)) {
        due = call;
      }
    }
    if (due !== undefined) {
      lane.resumeAt = this.#now + RETRY_INTERVAL_MS;
      this.#resumeCall(due);
    }
  }

  /** Omits a hedge that has become needless during the suspension. */
  #resumeCall(call: CallState): void {
    call.leaveQueue();
    if (this.#checkStall(call)) {
      this.#startOrEnqueue(call);
    }
  }

  /** Starts an attempt, unless that would exceed the lane's calls in flight or overtake an older call. */
  #startOrEnqueue(call: CallState): void {
    const { inFlightCount, maxInFlight, ready } = call.lane;
    if (call.running.size > 0 || (inFlightCount < maxInFlight && call.sequence < (ready[0]?.sequence ?? Infinity))) {
      this.#startAttempt(call);
    } else {
      this.#enqueue(call, ready);
    }
  }

  #enqueue(call: CallState, queue: CallState[]): void {
    call.leaveQueue();
    if (call.running.size === 0 && call.lane.ready.length + call.lane.suspended.length >= this.config.maxQueued) {
      this.#endCall(call, "queue_full");
    } else {
      call.checkAt = Infinity;
      call.joinQueue(queue);
    }
  }

  #startReadyCalls(lane: Lane): void {
    while (lane.inFlightCount < lane.maxInFlight && lane.ready[0] !== undefined) {
      const oldest = lane.ready[0];
      oldest.leaveQueue();
      this.#startAttempt(oldest);
    }
    if (lane.inFlightCount === 0 && lane.suspended.length === 0) {
      lane.retryCounts = { failed: 0, unavailable: 0 };
    }
  }

  #startAttempt(call: CallState): void {
    if (call.countTriedNodes() === this.nodes.size) {
      call.failedNodes = [];
    }
    if (call.running.size === 0) {
      call.lane.inFlightCount++;
      call.inFlightSince = this.#now;
    }
    const node = this.nodes.chooseNode(call, this.#now);
    const allowanceMs = call.request.class === "poll" && call.attemptCount > 0 ? 0 : call.request.allowanceMs;
    call.running.set(node, { startedAt: this.#now, allowanceMs });
    call.attemptCount++;
    call.isShed = false;
    this.#setCheckTime(call, this.#now + this.config.hedgeDelayMs);
    call.output.startAttempt(node);
  }

  #reportRejection(call: CallState): void {
    const isAmbiguous = call.rejection === "copy_rejected" && (call.mayHaveApplied || call.running.size > 0);
    this.#endCall(call, isAmbiguous ? "ambiguous" : "rejected");
  }

  /** Leaves it to the caller to start the lane's ready calls. */
  #endCall(call: CallState, outcome: Outcome): void {
    call.leaveQueue();
    call.lane.inFlightCount -= Number(call.running.size > 0);
    this.#calls.delete(call);
    this.#addWalletCalls(call.request, -1);
    call.output.endCall(outcome);
  }
}
