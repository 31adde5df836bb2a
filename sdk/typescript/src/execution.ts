import assert from "node:assert";

import { addAbortListener, removeAbortListener } from "./abort.js";
import {
  EXTRA_ANSWER_CREDIT,
  FIRST_ANSWER_CREDIT,
  type AttemptClass,
  type RetryBudget,
  type ShardBudgets,
} from "./budget.js";
import type { ClusterClock } from "./clock.js";
import { DownloadSet, MAX_CONCURRENT_ATTEMPTS, STALL_TIMEOUT_MS } from "./download.js";
import { getErrorMessage, isProblem, OutcomeUnknownError, ProblemError, TimeoutError } from "./errors.js";
import { getCheckIntervalMs, probeNode } from "./liveness.js";
import { InvalidReceiptError } from "./receipt.js";
import type { ClusterNode, Router } from "./router.js";
import {
  ATTEMPT_TIMEOUT_MS,
  getAllowanceMs,
  hasLargeBody,
  isConnectError,
  type HttpRequest,
  type HttpResponse,
  type Transport,
} from "./transport.js";

const MIN_BACKOFF_MS = 50;
/** Can be short, because the budget limits all calls together. */
const MAX_BACKOFF_MS = 200;
/** Keeps the timestamp of a long series of retries within the cluster's 5 minutes. */
const RESIGN_INTERVAL_MS = 60_000;
/** How long a call with an ambiguous rejection waits for its other attempts. */
const REJECTION_TIMEOUT_MS = 1000;
/** Like a 5xx, these say only that a node could not read the request. */
const TRANSPORT_FAILURE_STATUSES = [408, 431];

/** The state that all calls to one cluster share. */
export interface Session {
  transport: Transport;
  router: Router;
  hedgeDelayMs: number;
  timeoutMs: number;
  clock: ClusterClock;
}

export interface Call<T> extends HttpRequest {
  /** Is absent from a public call, which is unsigned and which each node gets at most once. */
  route?: { shard: number; signRequest: (request: HttpRequest) => Record<string, string> };
  /** Marks a call whose outcome is unknown if no answer arrives. */
  isMutation: boolean;
  /** Marks a call whose caller learns the outcome of a `request_id_conflict` by reading the payment. */
  resolvesConflict?: boolean;
  /** Is false for a public call and one on a single payment, which a node must not prolong with padding. */
  mayHaveLargeResponse?: boolean;
  /** The target of a long poll's later attempts. It has no wait, so its answer comes, and earns its credit, at once. */
  retryTarget?: string;
  /** Marks a submission, which must not start after its attempt was abandoned: its bytes may have expired. */
  needsDeadline?: boolean;
  /** Decodes and verifies an answer. An error other than a ProblemError is that node's failure. */
  accept: (response: HttpResponse, requestHeaders: Record<string, string>, nodeUrl: string) => T;
}

interface Attempt {
  node: ClusterNode;
  request: HttpRequest;
  /** Granted the attempt, unless that is the first. */
  budget?: RetryBudget;
  startedAt: number;
  /** The signed timestamp, or NaN in a public call. */
  timestamp: number;
}

function hasExpiredTimestamp(problem: ProblemError): boolean {
  return problem.code === "unauthenticated" && problem.cluster_time !== undefined;
}

/** Sends a call until it accepts an answer, the cluster rejects it, or time runs out. */
export function executeCall<T>(session: Session, call: Call<T>): Promise<T> {
  return new Promise((resolve, reject) => new Execution(session, call, resolve, reject).start());
}

/**
 * A call proceeds in rounds: a round asks each node at most once, and the next begins after a backoff.
 * Each attempt after the first also waits for the budget.
 */
class Execution<T> {
  readonly #running = new Map<ClusterNode, Attempt>();
  readonly #downloads = new DownloadSet();
  readonly #budgets: ShardBudgets;
  /** Selects the budget of the next attempt, except in a long poll. */
  #attemptClass: AttemptClass = "failover";
  /** The budget that the call last asked for an attempt. */
  #budget?: RetryBudget;
  #request: HttpRequest;
  #tried = new Set<ClusterNode>();
  #headers: Record<string, string> = {};
  #signedAt = -Infinity;
  #attemptTimer?: NodeJS.Timeout;
  #deadlineTimer?: NodeJS.Timeout;
  #backoffMs = MIN_BACKOFF_MS;
  /** The latest Retry-After of a 429. That of a 503 would make the call miss the end of an outage. */
  #retryAt = 0;
  #isOverloaded = false;
  /** The end of the backoff, which the failure of an earlier attempt does not shorten. */
  #nextRoundAt = 0;
  #isSettled = false;
  /** Says that a finished attempt may have taken effect. */
  #mayHaveApplied = false;
  /** Says that a node gave a verdict without a valid receipt. */
  #hasUnprovenVerdict = false;
  #rejection?: ProblemError;
  #lastError = "no answer";

  constructor(
    private readonly session: Session,
    private readonly call: Call<T>,
    private readonly resolve: (result: T) => void,
    private readonly reject: (error: unknown) => void,
  ) {
    this.#budgets = session.router.getBudgets(call.route?.shard);
    this.#request = call;
  }

  start(): void {
    const timeoutMs = this.session.timeoutMs + this.call.holdMs;
    this.#deadlineTimer = setTimeout(() => {
      this.#avoidRunningNodes();
      this.#abandon(new TimeoutError(`no answer within ${timeoutMs} ms (last error: ${this.#lastError})`));
    }, timeoutMs);
    addAbortListener(this.call.signal, this.#handleAbort);
    if (this.call.signal?.aborted) {
      this.#handleAbort();
    } else {
      this.#startAttempt();
    }
  }

  readonly #handleAbort = (): void => this.#abandon(this.call.signal?.reason);

  readonly #startExtraAttempt = (): void => this.#startAttempt();

  #scheduleAttempt(delayMs: number): void {
    clearTimeout(this.#attemptTimer);
    this.#attemptTimer = setTimeout(() => this.#requestAttempt(), delayMs);
  }

  #requestAttempt(): void {
    const { router } = this.session;
    if ([...this.#running.values()].some((attempt) => this.#isProgressing(attempt))) {
      this.#budget?.withdrawRequest(this.#startExtraAttempt);
      this.#scheduleAttempt(getCheckIntervalMs(this.session));
      return;
    }
    this.#avoidRunningNodes();
    if (this.#running.size === MAX_CONCURRENT_ATTEMPTS) {
      return;
    }
    const isRoundComplete = this.#tried.size === router.countNodes();
    if (isRoundComplete && this.call.route === undefined) {
      if (this.#running.size === 0) {
        this.#fail(new Error(`no node gave a valid answer (last error: ${this.#lastError})`));
      }
    } else if (isRoundComplete || this.#isOverloaded) {
      this.#scheduleRound();
    } else {
      const budget = this.#budgets[this.call.retryTarget === undefined ? this.#attemptClass : "longPoll"];
      if (budget !== this.#budget) {
        this.#budget?.withdrawRequest(this.#startExtraAttempt);
      }
      this.#budget = budget;
      if (this.#running.size > 0 && (this.call.mayHaveLargeResponse === true || getAllowanceMs(this.call) > 0)) {
        // The hedge may become useless before the budget grants it. Payments must not poll, because the
        // timers of an outage's backlog would take the CPU that drains it.
        this.#scheduleAttempt(getCheckIntervalMs(this.session));
      }
      budget.requestAttempt(this.#startExtraAttempt);
    }
  }

  #avoidRunningNodes(): void {
    for (const [slowNode, { startedAt }] of this.#running) {
      this.session.router.recordFailure(slowNode, startedAt);
    }
  }

  /**
   * Reports whether a hedge would be useless: the attempt is the selected download, or it is within its
   * allowance at a node that is alive.
   */
  #isProgressing({ node, request, startedAt }: Attempt): boolean {
    const now = performance.now();
    if (this.#downloads.hasBegun(node)) {
      return this.#downloads.isSelected(node);
    }
    const allowanceMs = getAllowanceMs(request);
    const probeTimeoutMs = Math.max(
      1.5 * getCheckIntervalMs(this.session),
      hasLargeBody(request) ? STALL_TIMEOUT_MS : 0,
    );
    return (
      allowanceMs > 0 &&
      now - startedAt < allowanceMs + this.session.hedgeDelayMs + this.session.router.getLatencyMs(node) &&
      probeNode(this.session, node, probeTimeoutMs)
    );
  }

  /** Asks a node that this round has not tried. */
  #startAttempt(): void {
    const { router, hedgeDelayMs } = this.session;
    const { route, retryTarget } = this.call;
    const node = router.chooseNode(route?.shard, this.#tried);
    assert(node !== undefined, "the round has tried every node");
    const now = performance.now();
    if (this.#budget !== undefined && retryTarget !== undefined && this.#request.target !== retryTarget) {
      this.#request = { ...this.call, target: retryTarget, holdMs: 0 };
      this.#signedAt = -Infinity;
    }
    // A decision or a change is signed once. A new timestamp would overtake those made since the call began.
    const maySign = this.#signedAt === -Infinity || !this.call.isMutation || this.call.resolvesConflict === true;
    if (route !== undefined && maySign && now - this.#signedAt > RESIGN_INTERVAL_MS) {
      this.#headers = route.signRequest(this.#request);
      this.#signedAt = now;
    }
    const times = { startedAt: now, timestamp: Number(this.#headers["Cuvane-Timestamp"]) };
    const attempt = { node, request: this.#request, budget: this.#budget, ...times };
    this.#running.set(node, attempt);
    this.#attemptClass = "failover";
    this.#tried.add(node);
    this.#scheduleAttempt(hedgeDelayMs);
    void this.#runAttempt(attempt);
  }

  #scheduleRound(): void {
    this.#tried = new Set(this.#running.keys());
    this.#isOverloaded = false;
    const now = performance.now();
    this.#nextRoundAt = Math.max(this.#retryAt, now) + (this.#backoffMs * (1 + Math.random())) / 2;
    this.#scheduleAttempt(this.#nextRoundAt - now);
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
  }

  /**
   * An attempt that loses to a hedge runs to its end, because canceling it closes an HTTP/1.1 connection.
   * The exception is a large response, which would slow the next call.
   */
  async #runAttempt(attempt: Attempt): Promise<void> {
    const { node, request } = attempt;
    const handleProgress = (size: number): void => {
      node.aliveAt = performance.now();
      if (this.#isSettled || !this.#downloads.recordProgress(node, size)) {
        throw new Error("another node's response was faster");
      }
    };
    const { transport, router } = this.session;
    const headers = this.call.needsDeadline
      ? { ...this.#headers, "Cuvane-Deadline": String(this.session.clock.estimateTime() + ATTEMPT_TIMEOUT_MS) }
      : this.#headers;
    try {
      const response = await transport.send(
        node.url,
        request,
        headers,
        this.call.mayHaveLargeResponse ? handleProgress : undefined,
      );
      if (this.#isSettled) {
        return;
      }
      if (response.status === 429) {
        this.#retryAt = performance.now() + response.retryAfterMs;
        this.#budget?.withdrawRequest(this.#startExtraAttempt);
      }
      const result = this.call.accept(response, headers, node.url);
      router.recordAnswer(node);
      if (this.call.route !== undefined) {
        router.recordLeader(this.call.route.shard, response.leaderUrl ?? node.url);
      }
      this.#stop();
      this.resolve(result);
      this.#addCredit(attempt);
    } catch (error) {
      if (!this.#isSettled) {
        this.#handleError(attempt, error);
      }
    }
  }

  #addCredit({ budget }: Attempt): void {
    if (budget !== undefined) {
      // Each HTTP/1.1 poll that moves needs a TLS handshake, and a burst of those would block the event loop.
      const isHttp1Poll = this.call.retryTarget !== undefined && this.session.transport.usesHttp1;
      budget.addCredit(isHttp1Poll ? 1 : EXTRA_ANSWER_CREDIT);
    } else {
      Object.values(this.#budgets).forEach((each) => each.addCredit(FIRST_ANSWER_CREDIT));
    }
  }

  #handleError(attempt: Attempt, error: unknown): void {
    const { node } = attempt;
    this.#running.delete(node);
    this.#downloads.recordEnd(node);
    if (error instanceof ProblemError) {
      this.session.clock.recordTime(error.cluster_time);
    }
    // A suspend ages the timestamp, but not `#signedAt`. A mutation from before it may no longer be intended.
    const isStaleRead =
      !this.call.isMutation &&
      isProblem(error, "unauthenticated") &&
      Date.now() - attempt.timestamp > RESIGN_INTERVAL_MS;
    if (isStaleRead) {
      this.#signedAt = -Infinity;
    }
    const problem =
      error instanceof ProblemError &&
      !isStaleRead &&
      error.status < 500 &&
      !TRANSPORT_FAILURE_STATUSES.includes(error.status)
        ? error
        : undefined;
    if (problem === undefined) {
      this.session.router.recordFailure(node, performance.now());
    } else {
      this.session.router.recordAnswer(node);
    }
    if (problem === undefined || (problem.status === 429 && problem.code !== "quota_exceeded")) {
      if (error instanceof ProblemError) {
        this.#attemptClass = problem === undefined ? "unavailable" : "overloaded";
      }
      this.#isOverloaded ||= problem !== undefined;
      this.#mayHaveApplied ||= !isConnectError(error);
      this.#hasUnprovenVerdict ||= error instanceof InvalidReceiptError;
      this.#lastError = `${node.url}: ${getErrorMessage(error)}`;
    } else {
      if (this.#rejection === undefined) {
        clearTimeout(this.#attemptTimer);
        this.#attemptTimer = setTimeout(() => this.#reportRejection(problem), REJECTION_TIMEOUT_MS);
      }
      this.#rejection = problem;
      // A proxy may have sent the request more than once.
      this.#mayHaveApplied ||= problem.executed === true || hasExpiredTimestamp(problem);
      this.#budget?.withdrawRequest(this.#startExtraAttempt);
      this.#addCredit(attempt);
    }
    if (this.#rejection === undefined) {
      this.#scheduleAttempt(Math.max(this.#nextRoundAt - performance.now(), 0));
    } else if (this.#running.size === 0 || !this.#isAmbiguous(this.#rejection)) {
      // An attempt that is still running may take effect despite the rejection.
      this.#reportRejection(this.#rejection);
    }
  }

  /**
   * Reports whether a rejection could hide the effect of another attempt. One that the log remembers holds for all
   * copies. But it has no receipt, so it must not deny a signature that another attempt may have got.
   */
  #isAmbiguous({ code, executed }: ProblemError): boolean {
    const { isMutation, resolvesConflict, needsDeadline: isSubmission } = this.call;
    const isResolved = resolvesConflict && (code === "request_id_conflict" || code === "transaction_rejected");
    // reconciliation_required says itself that the outcome is unknown.
    if (!isMutation || code === "reconciliation_required" || isResolved) {
      return false;
    }
    const isRemembered = code !== "quota_exceeded" && code !== "unauthenticated";
    return !isRemembered || executed === true || isSubmission === true;
  }

  #reportRejection(rejection: ProblemError): void {
    if (this.#isAmbiguous(rejection) && (this.#mayHaveApplied || this.#running.size > 0)) {
      const advice = hasExpiredTimestamp(rejection) ? "; correct the client's clock if it is slow" : "";
      const message = `another copy of the request may have taken effect before one got ${rejection.message}${advice}`;
      this.#abandon(new Error(message, { cause: rejection }));
    } else {
      this.#fail(rejection);
    }
  }

  #abandon(cause: unknown): void {
    this.#fail(this.call.isMutation || this.#hasUnprovenVerdict ? new OutcomeUnknownError(cause) : cause);
  }

  #fail(error: unknown): void {
    this.#stop();
    this.reject(error);
  }

  #stop(): void {
    this.#isSettled = true;
    this.#budget?.withdrawRequest(this.#startExtraAttempt);
    clearTimeout(this.#attemptTimer);
    clearTimeout(this.#deadlineTimer);
    removeAbortListener(this.call.signal, this.#handleAbort);
  }
}
