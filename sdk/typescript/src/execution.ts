import assert from "node:assert";

import { EXTRA_ANSWER_CREDIT, FIRST_ANSWER_CREDIT, type RetryBudget } from "./budget.js";
import { getErrorMessage, OutcomeUnknownError, ProblemError, TimeoutError } from "./errors.js";
import { InvalidReceiptError } from "./receipt.js";
import type { ClusterNode, Router } from "./router.js";
import { isConnectError, type HttpRequest, type HttpResponse, type Transport } from "./transport.js";

/** Lets a call pass two nodes that hang. */
const MAX_CONCURRENT_ATTEMPTS = 3;
const MIN_BACKOFF_MS = 50;
/** Can be short, because the budget limits all calls together. */
const MAX_BACKOFF_MS = 200;
/** Keeps the timestamp of a long series of retries within the cluster's 5 minutes. */
const RESIGN_INTERVAL_MS = 60_000;
/** How long a rejected call waits for its other attempts, which may have taken effect. */
const REJECTION_TIMEOUT_MS = 1000;
/** Like a 5xx, these say only that a node could not read the request. */
const TRANSPORT_FAILURE_STATUSES = [408, 431];

/** The state that all calls to one cluster share. */
export interface Session {
  transport: Transport;
  router: Router;
  hedgeDelayMs: number;
  timeoutMs: number;
}

export interface Call<T> extends HttpRequest {
  /** Is absent from a public call, which is unsigned and which each node gets at most once. */
  route?: { shard: number; signRequest: (request: HttpRequest) => Record<string, string> };
  /** Marks a call whose outcome is unknown if no answer arrives. */
  isMutation: boolean;
  /** Marks a call whose caller learns the outcome of a `request_id_conflict` by reading the payment. */
  resolvesConflict?: boolean;
  /** Decodes and verifies an answer. An error other than a ProblemError is that node's failure. */
  accept: (response: HttpResponse, requestHeaders: Record<string, string>) => T;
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
  /** Maps the node of each running attempt to its start time. */
  readonly #running = new Map<ClusterNode, number>();
  readonly #budget: RetryBudget;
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
    this.#budget = session.router.getBudget(call.route?.shard);
  }

  start(): void {
    const timeoutMs = this.session.timeoutMs + this.call.holdMs;
    this.#deadlineTimer = setTimeout(() => {
      this.#abandon(new TimeoutError(`no answer within ${timeoutMs} ms (last error: ${this.#lastError})`));
    }, timeoutMs);
    this.call.signal?.addEventListener("abort", this.#handleAbort);
    if (this.call.signal?.aborted) {
      this.#handleAbort();
    } else {
      this.#startAttempt(FIRST_ANSWER_CREDIT);
    }
  }

  readonly #handleAbort = (): void => this.#abandon(this.call.signal?.reason);

  readonly #startExtraAttempt = (): void => this.#startAttempt(EXTRA_ANSWER_CREDIT);

  #scheduleAttempt(delayMs: number): void {
    clearTimeout(this.#attemptTimer);
    this.#attemptTimer = setTimeout(() => this.#requestAttempt(), delayMs);
  }

  #requestAttempt(): void {
    const { router } = this.session;
    for (const [slowNode, startedAt] of this.#running) {
      router.recordFailure(slowNode, startedAt);
    }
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
      this.#budget.requestAttempt(this.#startExtraAttempt);
    }
  }

  /** Asks a node that this round has not tried. An answer adds `credit` to the budget. */
  #startAttempt(credit: number): void {
    const { router, hedgeDelayMs } = this.session;
    const { route, holdMs } = this.call;
    const node = router.chooseNode(route?.shard, this.#tried);
    assert(node !== undefined, "the round has tried every node");
    const now = performance.now();
    if (route !== undefined && now - this.#signedAt > RESIGN_INTERVAL_MS) {
      this.#headers = route.signRequest(this.call);
      this.#signedAt = now;
    }
    this.#running.set(node, now);
    this.#tried.add(node);
    this.#scheduleAttempt(hedgeDelayMs + holdMs);
    void this.#runAttempt(node, credit);
  }

  #scheduleRound(): void {
    this.#tried = new Set(this.#running.keys());
    this.#isOverloaded = false;
    const now = performance.now();
    this.#nextRoundAt = Math.max(this.#retryAt, now) + (this.#backoffMs * (1 + Math.random())) / 2;
    this.#scheduleAttempt(this.#nextRoundAt - now);
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
  }

  /** An attempt that loses to a hedge runs to its end, because canceling it closes an HTTP/1.1 connection. */
  async #runAttempt(node: ClusterNode, credit: number): Promise<void> {
    const { transport, router } = this.session;
    const headers = this.#headers;
    try {
      const response = await transport.send(node.url, this.call, headers);
      if (this.#isSettled) {
        return;
      }
      if (response.status === 429) {
        this.#retryAt = performance.now() + response.retryAfterMs;
        this.#budget.withdrawRequest(this.#startExtraAttempt);
      }
      const result = this.call.accept(response, headers);
      router.recordAnswer(node);
      if (this.call.route !== undefined) {
        router.recordLeader(this.call.route.shard, response.leaderUrl ?? node.url);
      }
      this.#stop();
      this.resolve(result);
      this.#budget.addCredit(credit);
    } catch (error) {
      if (!this.#isSettled) {
        this.#handleError(node, credit, error);
      }
    }
  }

  #handleError(node: ClusterNode, credit: number, error: unknown): void {
    this.#running.delete(node);
    const problem =
      error instanceof ProblemError && error.status < 500 && !TRANSPORT_FAILURE_STATUSES.includes(error.status)
        ? error
        : undefined;
    if (problem === undefined) {
      this.session.router.recordFailure(node, performance.now());
    } else {
      this.session.router.recordAnswer(node);
    }
    if (problem === undefined || problem.status === 429) {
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
      this.#budget.withdrawRequest(this.#startExtraAttempt);
      this.#budget.addCredit(credit);
    }
    if (this.#rejection === undefined) {
      this.#scheduleAttempt(Math.max(this.#nextRoundAt - performance.now(), 0));
    } else if (this.#running.size === 0 || !this.#isAmbiguous(this.#rejection)) {
      // An attempt that is still running may take effect despite the rejection.
      this.#reportRejection(this.#rejection);
    }
  }

  /**
   * Reports whether a rejection would hide the effect of another attempt. Any code can depend on state that has
   * changed since that attempt. `reconciliation_required` says itself that the outcome is unknown.
   */
  #isAmbiguous({ code }: ProblemError): boolean {
    const isResolved = code === "request_id_conflict" && this.call.resolvesConflict;
    return this.call.isMutation && code !== "reconciliation_required" && !isResolved;
  }

  #reportRejection(rejection: ProblemError): void {
    if (this.#isAmbiguous(rejection) && (this.#mayHaveApplied || this.#running.size > 0)) {
      this.#abandon(new Error(`one attempt ended with ${this.#lastError}, and another with ${rejection.message}`));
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
    this.#budget.withdrawRequest(this.#startExtraAttempt);
    clearTimeout(this.#attemptTimer);
    clearTimeout(this.#deadlineTimer);
    this.call.signal?.removeEventListener("abort", this.#handleAbort);
  }
}
