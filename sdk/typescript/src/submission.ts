// When to submit a payment again, with a later timestamp or fresh bytes.

import { runWithSignals } from "./abort.js";
import { MAX_CLOCK_SKEW_SECONDS } from "./authorization.js";
import {
  InvalidTransactionError,
  isProblem,
  OutcomeUnknownError,
  TimeoutError,
  wrapErrorAfterEffect,
} from "./errors.js";
import type { Payment } from "./types.js";

/**
 * Bounds the submissions of one call that end without a result.
 * It lets the call pass two nodes that report a conflict falsely.
 */
export const MAX_SUBMISSION_COUNT = 3;
/** How long before its expiry a transaction is last sent: the time that a node may take. */
const EXPIRY_MARGIN_MS = 2000;

type Operation = (signal?: AbortSignal) => Promise<Payment>;

/** Ends the attempts of bytes that would soon be refused as expired. */
class TransactionExpiringError extends Error {}

/** Aborts `operation`, a dry run and a submission of `timeoutMs` each, shortly before `lifetimeMs` has passed. */
export function runUntilExpiry(
  operation: Operation,
  lifetimeMs: number,
  timeoutMs: number,
  signal?: AbortSignal,
): Promise<Payment> {
  const delayMs = lifetimeMs - EXPIRY_MARGIN_MS;
  return delayMs > EXPIRY_MARGIN_MS && delayMs < 2 * timeoutMs
    ? runWithTimeout(
        operation,
        delayMs,
        () => new TransactionExpiringError("the transaction was about to expire"),
        signal,
      )
    : operation(signal);
}

/** A slow local clock aborts `operation` too late, so a rejection that the authorization's expiry explains ends it alike. */
export function detectEarlyExpiry(operation: Operation, lifetimeMs: number): Operation {
  return (signal) => {
    const startedAt = performance.now();
    return operation(signal).catch((error: unknown) => {
      const [ageMs, delayMs] = [performance.now() - startedAt, lifetimeMs - EXPIRY_MARGIN_MS];
      const mayHaveExpired =
        delayMs > EXPIRY_MARGIN_MS && ageMs > EXPIRY_MARGIN_MS && delayMs - ageMs < MAX_CLOCK_SKEW_SECONDS * 1000;
      throw mayHaveExpired && hasExpiryCode(error)
        ? new OutcomeUnknownError(new TransactionExpiringError("the transaction has expired", { cause: error }))
        : error;
    });
  };
}

/** Reports whether `error` or a cause has the code that a dry run or a submission gives an expired authorization. */
function hasExpiryCode(error: unknown): boolean {
  return error instanceof InvalidTransactionError
    ? error.reason.code === "transaction_invalid"
    : isProblem(error, "invalid_request") || (error instanceof Error && hasExpiryCode(error.cause));
}

/**
 * Calls `submit` again while the payment stays approved, because the request's timestamp was too old,
 * or while an outage outlasts the bytes.
 */
export async function repeatSubmission(
  submit: (latestTimestamp: number | undefined, signal?: AbortSignal) => Promise<Payment>,
  timeoutMs: number,
  signal?: AbortSignal,
): Promise<Payment> {
  const deadline = performance.now() + timeoutMs;
  let approved: Payment | undefined;
  let hasUnansweredAttempt = false;
  const operation: Operation = (limited) => submit(approved?.latest_timestamp, limited);
  const createTimeoutError = (): Error => new TimeoutError(`no answer within ${timeoutMs} ms`);
  for (let count = 0; approved === undefined || count < MAX_SUBMISSION_COUNT;) {
    const isRepeat: boolean = approved !== undefined || hasUnansweredAttempt;
    try {
      const payment: Payment = await (isRepeat
        ? runWithTimeout(operation, deadline - performance.now(), createTimeoutError, signal)
        : operation(signal));
      if (payment.status !== "approved") {
        return payment;
      }
      [approved, hasUnansweredAttempt] = [payment, false];
      count++;
    } catch (error) {
      if (!(error instanceof OutcomeUnknownError)) {
        throw hasUnansweredAttempt ? new OutcomeUnknownError(error) : isRepeat ? wrapErrorAfterEffect(error) : error;
      }
      if (!(error.cause instanceof TransactionExpiringError)) {
        throw error;
      }
      hasUnansweredAttempt = true;
    }
  }
  return approved;
}

async function runWithTimeout(
  operation: Operation,
  delayMs: number,
  createReason: () => Error,
  signal?: AbortSignal,
): Promise<Payment> {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(createReason()), Math.max(delayMs, 0));
  try {
    return await (signal ? runWithSignals([signal, controller.signal], operation) : operation(controller.signal));
  } finally {
    clearTimeout(timer);
  }
}
