import { addAbortListener, removeAbortListener } from "./abort.js";
import { ClusterClock } from "./clock.js";
import { getErrorMessage, OutcomeUnknownError, ProblemError, TimeoutError } from "./errors.js";
import type { HttpRequest, HttpResponse } from "./message.js";
import { InvalidReceiptError } from "./receipt.js";
import type { RecoveryTimes } from "./recovery.js";
import {
  ATTEMPT_TIMEOUT_MS,
  NO_SHARD,
  type AttemptResult,
  type CallClass,
  type CallOutput,
  type CallState,
  type Outcome,
} from "./retry/call.js";
import { Executor, LANE_LIMITS } from "./retry/executor.js";
import { Router } from "./router.js";
import { findTraceparent, reportAttempt, type TraceOptions } from "./trace.js";
import { getAllowanceMs, isConnectError, type Transport } from "./transport.js";

/** Keeps the timestamp of a long series of retries within the cluster's 5 minutes. */
const RESIGN_INTERVAL_MS = 60_000;
/** Like a 5xx, these say only that a node could not read the request. */
const TRANSPORT_FAILURE_STATUSES = [408, 431];

/** The state that all calls to one cluster share. */
export interface Session {
  transport: Transport;
  executor: Executor;
  router: Router;
  hedgeDelayMs: number;
  timeoutMs: number;
  clock: ClusterClock;
  recoveryTimes: RecoveryTimes;
  trace?: TraceOptions;
  onRecovery?: ((recoveryTimes: RecoveryTimes) => void) | undefined;
}

export function createSession(
  urls: readonly string[],
  transport: Transport,
  hedgeDelayMs: number,
  timeoutMs: number,
): Session {
  const executor = new Executor(hedgeDelayMs, (node) =>
    transport.send(node, { method: "GET", target: "/healthz", body: "", holdMs: 0 }, {}),
  );
  const { nodes } = executor.scheduler;
  transport.onActivity = (node) => nodes.recordActivity(node, performance.now());
  return {
    transport,
    executor,
    router: new Router(urls, nodes),
    hedgeDelayMs,
    timeoutMs,
    clock: new ClusterClock(),
    recoveryTimes: {},
  };
}

export type SignedHeaders = Record<string, string>;

export interface Call<T> extends HttpRequest {
  /** Is absent from a public call, which is unsigned and which each node gets at most once. */
  route?: {
    shard: number;
    wallet?: string;
    signRequest: (request: HttpRequest) => SignedHeaders | Promise<SignedHeaders>;
  };
  /** Marks a call whose outcome is unknown if no answer arrives. */
  isMutation: boolean;
  /** Marks a call whose caller learns the outcome of a `request_id_conflict` by reading the payment. */
  resolvesConflict?: boolean;
  /** Marks a freeze with the query `call_id`. */
  hasCallId?: boolean;
  /** Is false for a public call and one on a single payment, which a node must not prolong with padding. */
  mayHaveLargeResponse?: boolean;
  /** The target of a long poll's later attempts. It has no wait, so its answer comes at once. */
  retryTarget?: string;
  /** Marks a submission, which must not start after its attempt was abandoned: its bytes may have expired. */
  needsDeadline?: boolean;
  /** Decodes and verifies an answer. An error other than a ProblemError is that node's failure. */
  accept: (response: HttpResponse, requestHeaders: Record<string, string>, nodeUrl: string) => T;
}

/** Reports whether a copy may have been executed before its timestamp expired. */
function hasExpiredTimestamp(problem: ProblemError): boolean {
  return problem.code === "unauthenticated" && problem.cluster_time !== undefined && !problem.unexecuted;
}

/** Sends a call until it accepts an answer, the cluster rejects it, or time runs out. */
export function executeCall<T>(session: Session, call: Call<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    // Nodes serve calls in the order of their timestamps, so the time in the queue must count.
    const headers = call.signal?.aborted ? {} : (call.route?.signRequest(call) ?? {});
    if (headers instanceof Promise) {
      headers.then((signed) => new Execution(session, call, signed, resolve, reject)).catch(reject);
    } else {
      new Execution(session, call, headers, resolve, reject);
    }
  });
}

function classifyCall(call: Call<unknown>): CallClass {
  if (call.route === undefined) {
    return "public";
  }
  if (call.retryTarget !== undefined) {
    return "poll";
  }
  return call.isMultiplexed ? "payment" : call.isMutation ? "change" : "read";
}

/** Connects one call to the scheduler, which decides when and where its attempts start. */
class Execution<T> implements CallOutput {
  readonly #state: CallState;
  readonly #traceparent: string | undefined;
  #request: HttpRequest;
  /** Is a promise while a signer renews the signature. */
  #headers: SignedHeaders | Promise<SignedHeaders>;
  #signedAt = performance.now();
  #signatureCount = 1;
  #attemptCount = 0;
  #isEnded = false;
  /** Says that a node gave a verdict without a valid receipt. */
  #hasUnprovenVerdict = false;
  #answer?: T;
  #rejection?: ProblemError;
  #lastError = "no answer";

  constructor(
    private readonly session: Session,
    private readonly call: Call<T>,
    headers: SignedHeaders,
    private readonly resolve: (result: T) => void,
    private readonly reject: (error: unknown) => void,
  ) {
    if (call.signal?.aborted) {
      throw this.#convertAbandonment(call.signal.reason);
    }
    this.#traceparent = findTraceparent(session.trace?.getTraceparent?.());
    this.#request = this.#traceparent ? { ...call, isMultiplexed: false } : call;
    this.#headers = headers;
    addAbortListener(call.signal, this.#handleAbort);
    const request = {
      shard: call.route?.shard ?? NO_SHARD,
      class: classifyCall(call),
      wallet: call.isMultiplexed ? call.route?.wallet : undefined,
      timeoutMs: session.timeoutMs + call.holdMs,
      allowanceMs: getAllowanceMs(call),
      needsOwnConnection: call.retryTarget !== undefined && session.transport.usesHttp1,
    };
    this.#state = session.executor.update((scheduler, now) => scheduler.submit(request, this, now));
  }

  readonly #handleAbort = (): void =>
    this.session.executor.update((scheduler, now) => scheduler.cancel(this.#state, now));

  /** A decision or a change without a call ID is signed once. A new timestamp would overtake later ones. */
  #refreshSignature(): void {
    const { route, isMutation, resolvesConflict, hasCallId } = this.call;
    const maySign = this.#signedAt === -Infinity || !isMutation || resolvesConflict === true || hasCallId === true;
    if (route !== undefined && maySign && performance.now() - this.#signedAt > RESIGN_INTERVAL_MS) {
      const [previous, renewed] = [this.#headers, route.signRequest(this.#request)];
      this.#headers = renewed instanceof Promise ? renewed.catch(() => previous) : renewed; // That may still be valid.
      this.#signedAt = performance.now();
      this.#signatureCount++;
    }
  }

  /** Is a method, so that the type checker assumes no value across an `await`. */
  #hasEnded(): boolean {
    return this.#isEnded;
  }

  startAttempt(node: string): void {
    const { retryTarget } = this.call;
    if (++this.#attemptCount === 2 && retryTarget !== undefined) {
      this.#request = { ...this.call, target: retryTarget, holdMs: 0 };
      this.#signedAt = -Infinity;
    }
    this.#refreshSignature();
    void this.#runAttempt(node);
  }

  /**
   * An attempt that loses to a hedge runs to its end, because canceling it closes an HTTP/1.1 connection.
   * The exception is a large response, which would slow the next call.
   */
  async #runAttempt(node: string): Promise<void> {
    const headers = { ...(this.#headers instanceof Promise ? await this.#headers : this.#headers) };
    if (this.#hasEnded()) {
      return;
    }
    const { transport, executor, router, clock, recoveryTimes, trace } = this.session;
    const handleProgress = (size: number): void => {
      if (!executor.scheduler.recordProgress(this.#state, node, size, performance.now())) {
        throw new Error("another node's response was faster");
      }
    };
    const shard = this.call.route?.shard ?? NO_SHARD;
    const recoveryTime = recoveryTimes[shard] ?? 0;
    const isOutdated = (): boolean => (recoveryTimes[shard] ?? 0) > recoveryTime;
    if (shard !== NO_SHARD) {
      headers["Cuvane-Recovery-Time"] = String(recoveryTime);
    }
    if (this.call.needsDeadline) {
      headers["Cuvane-Deadline"] = String(clock.estimateTime() + ATTEMPT_TIMEOUT_MS);
    }
    if (this.#traceparent) {
      headers.Traceparent = this.#traceparent;
    }
    let response: HttpResponse | undefined;
    let result: AttemptResult;
    try {
      const pendingResponse = transport.send(
        node,
        this.#request,
        headers,
        this.call.mayHaveLargeResponse ? handleProgress : undefined,
      );
      if (trace?.onAttempt) {
        const { method, target } = this.#request;
        const attempt = { nodeUrl: node, method, target, traceparent: this.#traceparent };
        reportAttempt(pendingResponse, attempt, trace.onAttempt);
      }
      response = await pendingResponse;
      if (this.#hasEnded()) {
        return;
      }
      this.#answer = this.call.accept(response, headers, node);
      result = { status: "answered", leader: router.addNode(response.leaderUrl ?? node) ?? node };
    } catch (error) {
      result = this.#classifyError(error, Number(headers["Cuvane-Timestamp"]), response?.retryAfterMs);
      this.#lastError = `${node}: ${getErrorMessage(error)}`;
    }
    // The answer may be from an earlier log, and the recovered one has not run this attempt.
    if (response !== undefined && isOutdated()) {
      return this.#runAttempt(node);
    }
    executor.update((scheduler, now) => scheduler.finish(this.#state, node, result, now));
  }

  /** `timestamp` is the signed one, or NaN in a public call. */
  #classifyError(error: unknown, timestamp: number, retryAfterMs?: number): AttemptResult {
    this.#hasUnprovenVerdict ||= error instanceof InvalidReceiptError;
    if (!(error instanceof ProblemError)) {
      return { status: "failed", mayHaveApplied: !isConnectError(error) };
    }
    this.session.clock.recordTime(error.cluster_time);
    // A suspend ages the timestamp, but not `#signedAt`. A mutation from before it may no longer be intended.
    const isStaleRead =
      !this.call.isMutation && error.code === "unauthenticated" && Date.now() - timestamp > RESIGN_INTERVAL_MS;
    if (isStaleRead) {
      this.#signedAt = -Infinity;
    }
    if (isStaleRead || error.status >= 500 || TRANSPORT_FAILURE_STATUSES.includes(error.status)) {
      return { status: "unavailable", mayHaveApplied: true };
    }
    if (error.status === 429 && error.code !== "quota_exceeded") {
      return { status: "overloaded", mayHaveApplied: true, retryAfterMs };
    }
    this.#rejection = error;
    return {
      status: this.#isAmbiguous(error) ? "copy_rejected" : "rejected",
      // A proxy may have sent the request more than once.
      mayHaveApplied: error.executed === true || hasExpiredTimestamp(error),
    };
  }

  /**
   * Reports whether a rejection could hide the effect of another attempt. One that the log remembers holds for all
   * copies with its signature. But it has no receipt, so it must not deny a signature that another attempt may have
   * got.
   */
  #isAmbiguous({ code, executed }: ProblemError): boolean {
    const { isMutation, resolvesConflict, needsDeadline: isSubmission } = this.call;
    const isResolved = resolvesConflict && (code === "request_id_conflict" || code === "transaction_rejected");
    // reconciliation_required says itself that the outcome is unknown.
    if (!isMutation || code === "reconciliation_required" || isResolved) {
      return false;
    }
    const isRemembered = code !== "quota_exceeded" && code !== "unauthenticated" && this.#signatureCount === 1;
    return !isRemembered || executed === true || isSubmission === true;
  }

  endCall(outcome: Outcome): void {
    this.#isEnded = true;
    removeAbortListener(this.call.signal, this.#handleAbort);
    if (outcome === "answered") {
      this.resolve(this.#answer as T);
    } else {
      this.reject(this.#convertOutcome(outcome));
    }
  }

  #convertOutcome(outcome: Exclude<Outcome, "answered">): unknown {
    const suffix = `(last error: ${this.#lastError})`;
    switch (outcome) {
      case "rejected":
        return this.#rejection;
      case "ambiguous": {
        const cause = this.#rejection as ProblemError;
        const advice = hasExpiredTimestamp(cause) ? "; correct the client's clock if it is slow" : "";
        const message = `another copy of the request may have taken effect before one got ${cause.message}${advice}`;
        return new OutcomeUnknownError(new Error(message, { cause }));
      }
      case "exhausted":
        return new Error(`no node gave a valid answer ${suffix}`);
      case "queue_full":
        return this.#convertAbandonment(
          new TimeoutError(`the client already holds ${LANE_LIMITS.maxQueued} waiting calls to this shard ${suffix}`),
        );
      case "timed_out":
        return this.#convertAbandonment(
          new TimeoutError(`no answer within ${this.#state.request.timeoutMs} ms ${suffix}`),
        );
      case "canceled":
        return this.#convertAbandonment(this.call.signal?.reason);
    }
  }

  #convertAbandonment(cause: unknown): unknown {
    return this.call.isMutation || this.#hasUnprovenVerdict ? new OutcomeUnknownError(cause) : cause;
  }
}
