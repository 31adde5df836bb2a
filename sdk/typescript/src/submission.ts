// When to submit a payment again, with a later timestamp or fresh bytes.

import { runUntilAborted, runWithTimeout } from "./abort.js";
import { findExpiryTime } from "./authorization.js";
import type { HoldRenewal, TransferRequest } from "./builder.js";
import { BoundedCache } from "./cache.js";
import type { Connection } from "./connection.js";
import {
  InvalidTransactionError,
  OutcomeUnknownError,
  ProblemError,
  TimeoutError,
  withUnknownOutcome,
  wrapErrorAfterEffect,
} from "./errors.js";
import { startHoldRenewal } from "./holdrenewal.js";
import type { Semaphore } from "./semaphore.js";
import { MAX_SOLANA_LIFETIME_MS } from "./slottime.js";
import type { Payment } from "./types.js";

/**
 * Bounds the submissions of one call that end without a result.
 * It lets the call pass two nodes that report a conflict falsely.
 */
export const MAX_SUBMISSION_COUNT = 3;
/**
 * Further payments of a wallet wait before they are built, so that the bytes of a burst do not expire in a queue.
 * At 250 ms for each payment, it allows 4,096 a second.
 */
export const MAX_CONCURRENT_SUBMISSIONS = 1024;
/** Paces the submissions of a payment that stays approved. */
export const RESUBMIT_DELAY_MS = 1000;
/** The least validity that a signed authorization has left, unless it never had twice that. */
const EXPIRY_MARGIN_MS = 2000;
/** Allows for an estimate that is ahead of the cluster's time. */
const CLOCK_MARGIN_SECONDS = 5;
/** How long after their build Base bytes may be signed. */
const TRANSACTION_LIFETIME_MS = 35_000;

/** Maps Solana bytes that a call has left unsigned to their first build, so that a later call keeps their age. */
const unsignedBuilds = new BoundedCache<number>(4096);

/** One PUT of a payment's or a withdrawal's transaction. */
export interface Submission {
  bytes: Uint8Array;
  /** The cluster's time, in Unix milliseconds, from which `bytes` must not be signed. */
  validUntil: number;
  latestTimestamp?: number;
  signal?: AbortSignal;
}

/** Says why fresh bytes may avoid `error`: a correction of the time or the limit, or an outage that outlasted them. */
interface OutdatedTransaction {
  cause: "correction" | "outage";
  error: Error;
}

/** Builds and submits the bytes of one call, and builds them again if the cluster needs fresh ones. */
export class TransactionSubmitter<Request extends TransferRequest> {
  #latestTimestamp?: number;
  /** The latest bytes, and when the builder first returned them. */
  #latestBuild?: { bytes: Uint8Array; startedAt: number };

  /** `limitSeconds`, unless zero, shortens the default validity of an authorization. Each rejection updates it. */
  constructor(
    private readonly connection: Connection,
    private readonly semaphore: Semaphore,
    private readonly request: Request,
    private readonly build: (request: Request) => Uint8Array | Promise<Uint8Array>,
    private readonly send: (submission: Submission) => Promise<Payment>,
    public limitSeconds: number,
  ) {}

  async submitUntilDecided(signal?: AbortSignal): Promise<Payment> {
    let status: Payment["status"] | undefined;
    try {
      const payment = await this.#submitWithPermit(signal);
      status = payment.status;
      return payment;
    } finally {
      const build = this.#latestBuild;
      if (
        status !== "signed" &&
        status !== "refused" &&
        this.request.wallet.chain === "solana" &&
        build !== undefined
      ) {
        unsignedBuilds.getOrCompute(formatBuildKey(build.bytes), () => build.startedAt);
      }
    }
  }

  /** The wait for a permit counts toward the call's timeout, and is abandoned like a wait in the client's queue. */
  #submitWithPermit(signal?: AbortSignal): Promise<Payment> {
    const { semaphore } = this;
    const { timeoutMs } = this.connection;
    const submitAndRelease = (limited?: AbortSignal): Promise<Payment> =>
      this.#repeatSubmission(limited).finally(() => semaphore.release());
    if (semaphore.tryAcquire()) {
      return submitAndRelease(signal);
    }
    const message = `no answer within ${timeoutMs} ms, including the wait for earlier payments of the wallet`;
    return runWithTimeout(
      async (limited) => {
        try {
          await semaphore.acquire(limited);
          return await submitAndRelease(limited);
        } catch (error) {
          throw limited.aborted && error === limited.reason ? new OutcomeUnknownError(error) : error;
        }
      },
      timeoutMs,
      () => new TimeoutError(message),
      signal,
    );
  }

  /** A payment is approved after a signing timeout, or a request whose timestamp was too old. */
  async #repeatSubmission(signal?: AbortSignal): Promise<Payment> {
    const { timeoutMs } = this.connection;
    const deadline = performance.now() + timeoutMs;
    const createTimeoutError = (): Error => new TimeoutError(`no answer within ${timeoutMs} ms`);
    let result = await this.#buildAndSubmit(signal);
    for (let count = 0; "error" in result || result.payment.status === "approved";) {
      if ("error" in result) {
        if (result.cause === "correction" && ++count === MAX_SUBMISSION_COUNT) {
          throw wrapErrorAfterEffect(result.error);
        }
      } else if (++count === MAX_SUBMISSION_COUNT) {
        return result.payment;
      } else {
        this.#latestTimestamp = result.payment.latest_timestamp;
      }
      result = await withUnknownOutcome(
        runWithTimeout(
          (limited) => this.#buildAndSubmit(limited),
          deadline - performance.now(),
          createTimeoutError,
          signal,
        ),
      );
    }
    return result.payment;
  }

  async #buildAndSubmit(signal?: AbortSignal): Promise<{ payment: Payment } | OutdatedTransaction> {
    const {
      connection: { clock },
      request,
      build,
      limitSeconds,
    } = this;
    const maxValiditySeconds = limitSeconds - Math.min(CLOCK_MARGIN_SECONDS, Math.floor(limitSeconds / 10)) || Infinity;
    let deadline = Infinity;
    const limitLifetime = (milliseconds: number): void =>
      void (deadline = Math.min(deadline, performance.now() + milliseconds));
    let renewHold: HoldRenewal | undefined;
    let keepFundsHeld: (() => void) | undefined;
    const setHoldRenewal: TransferRequest["setHoldRenewal"] = (...hooks) => void ([renewHold, keepFundsHeld] = hooks);
    const bytes = await runUntilAborted(
      () => build({ ...request, clusterTime: clock.estimateTime(), maxValiditySeconds, limitLifetime, setHoldRenewal }),
      signal,
    );
    const [startedAt, builtAt] = [performance.now(), clock.estimateTime()];
    const isBase = request.wallet.chain === "base";
    // Equal bytes have the same, older blockhash.
    if (isBase || this.#latestBuild === undefined || Buffer.compare(this.#latestBuild.bytes, bytes) !== 0) {
      this.#latestBuild = { bytes, startedAt: unsignedBuilds.getValue(formatBuildKey(bytes)) ?? startedAt };
    }
    const ageMs = Math.floor(startedAt - this.#latestBuild.startedAt);
    const fullLifetimeMs = isBase ? computeLifetimeMs(findExpiryTime(bytes) - builtAt) : MAX_SOLANA_LIFETIME_MS;
    const lifetimeMs = Math.max(Math.min(fullLifetimeMs - ageMs, Math.floor(deadline - startedAt)), 0);
    const validUntil = builtAt + lifetimeMs;
    const stopRenewal = renewHold && startHoldRenewal(renewHold);
    try {
      const payment = await this.send({ bytes, validUntil, latestTimestamp: this.#latestTimestamp, signal });
      if (payment.status === "signing") {
        keepFundsHeld?.();
      }
      return { payment };
    } catch (rejection) {
      if (rejection instanceof OutcomeUnknownError) {
        keepFundsHeld?.();
      }
      if (!(rejection instanceof ProblemError) || rejection.code !== "transaction_rejected") {
        throw rejection;
      }
      const { reason, limits, cluster_time: clusterTime = 0 } = rejection;
      if (!reason || !limits) {
        return { cause: "correction", error: rejection };
      }
      this.limitSeconds = limits.max_authorization_seconds;
      const error = new InvalidTransactionError(request.requestId, reason);
      const isLate = clusterTime >= validUntil;
      if (isLate && performance.now() - startedAt >= Math.max(lifetimeMs, RESUBMIT_DELAY_MS)) {
        return { cause: "outage", error };
      }
      if (isLate || (isBase && (this.limitSeconds !== limitSeconds || clusterTime < builtAt))) {
        return { cause: "correction", error };
      }
      throw error;
    } finally {
      stopRenewal?.();
    }
  }
}

function formatBuildKey(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("latin1");
}

/** Returns how long bytes that expire after `validityMs` are worth signing. */
function computeLifetimeMs(validityMs: number): number {
  const marginMs = validityMs > 2 * EXPIRY_MARGIN_MS ? EXPIRY_MARGIN_MS : 0;
  return Math.min(Math.max(validityMs - marginMs, 0), TRANSACTION_LIFETIME_MS);
}
