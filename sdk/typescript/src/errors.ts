import { inspect } from "node:util";

import type {
  Change,
  OpenPayment,
  Payment,
  Problem,
  ProblemCode,
  Reason,
  SignedPayment,
  TransactionLimits,
} from "./types.js";

/** The configured signer has failed before a call was sent. */
export class SignerError extends Error {
  override readonly name = "SignerError";

  constructor(detail: string, options?: ErrorOptions) {
    super(`the signer failed: ${detail}`, options);
  }
}

/**
 * The call may have taken effect. This is not a failure: repeat the call with the same request ID
 * or purchase ID, never with a new one.
 */
export class OutcomeUnknownError extends Error {
  override readonly name = "OutcomeUnknownError";

  /** `isAccessRevoked` means that a retry with the same key cannot resolve it, because the key has lost its role. */
  constructor(
    cause: unknown,
    detail = getErrorMessage(cause),
    readonly isAccessRevoked = false,
  ) {
    const advice = isAccessRevoked
      ? "the payment may be signed, and only a key that still has the role can resume it, with the same ID"
      : "retry with the same ID";
    super(`outcome unknown, ${advice}: ${detail}`, { cause });
  }
}

/** The payment is refused for good. No signature exists or ever will. */
export class RefusedError extends Error {
  override readonly name = "RefusedError";

  constructor(
    readonly payment: Payment,
    readonly reason: Reason,
  ) {
    super(
      `payment "${payment.request_id}" refused: ${reason.code}: ${reason.message}; the refusal is final for this ID`,
    );
  }
}

/**
 * A signer sent a bad share. The amount stays counted, and that operator may hold a valid
 * signature: check the chain before paying again.
 */
export class FailedError extends Error {
  override readonly name = "FailedError";

  constructor(
    readonly payment: Payment,
    readonly reason: Reason,
  ) {
    super(
      `payment "${payment.request_id}" failed and may still reach the chain: ${reason.message}; check the chain before paying again`,
    );
  }
}

/** The payment waits for approvers. Call `Wallet.waitForDecision`, then sign again with the same purchase ID. */
export class PendingApprovalError extends Error {
  override readonly name = "PendingApprovalError";

  constructor(readonly payment: OpenPayment) {
    super(
      `payment "${payment.request_id}" has status ${payment.status}: wait for the decision, then retry with the same ID`,
    );
  }
}

/** The purchase is already signed, with bytes that this call cannot return. `payment` holds them. */
export class AlreadySignedError extends Error {
  override readonly name = "AlreadySignedError";

  constructor(readonly payment: SignedPayment) {
    super(
      `payment "${payment.request_id}" is already signed with other bytes: use error.payment, and do not pay again`,
    );
  }
}

/** The cluster does not sign these bytes. The same ID still takes corrected ones, and keeps any reservation. */
export class InvalidTransactionError extends Error {
  override readonly name = "InvalidTransactionError";

  constructor(
    requestId: string,
    readonly reason: Reason,
  ) {
    super(
      `the cluster rejects the transaction of payment "${requestId}": ${reason.code}: ${reason.message}; correct it and retry with the same ID, under which an earlier submission may still reserve the amount`,
    );
  }
}

/**
 * The wallet can pay none of a seller's offers. `reasons` is in the order of the offers.
 * `payment` is set if the call had submitted one for an earlier offer. Its amount stays reserved.
 */
export class NoPayableOfferError extends Error {
  override readonly name = "NoPayableOfferError";

  constructor(
    readonly reasons: string[],
    readonly payment?: Payment,
  ) {
    const effect = payment
      ? `and payment "${payment.request_id}" for an earlier offer has status ${payment.status}; retry with the same ID, or cancel it`
      : "so this call submitted nothing";
    super(`no offer is payable, ${effect}: ${reasons.join("; ")}`);
  }
}

/**
 * The purchase's signed payment does not meet the seller's current offer, or it has expired and the seller
 * rejected it. It stays counted, and the seller may have settled it after an earlier call.
 */
export class UnusablePaymentError extends Error {
  override readonly name = "UnusablePaymentError";

  constructor(
    readonly payment: SignedPayment,
    detail: string,
  ) {
    super(
      `payment "${payment.request_id}" is signed, but ${detail}; pay under a new ID only after the chain shows that it did not settle and no longer can`,
    );
  }
}

/** The admin change is recorded but not in effect, because more admins must send it. */
export class PendingChangeError extends Error {
  override readonly name = "PendingChangeError";

  constructor(readonly change: Change) {
    super(
      change.not_before === undefined
        ? `change ${change.id} is pending: ${change.sent_by.length} of ${change.required} admins have sent it`
        : `change ${change.id} waits for the business's withdrawal_delay_seconds: send it again from ${change.not_before}`,
    );
  }
}

/** The cluster rejected the call, and the call changed nothing. */
export class ProblemError extends Error implements Problem {
  override readonly name: string = "ProblemError";
  readonly status: number;
  readonly code: ProblemCode;
  readonly detail: string;
  readonly cluster_time?: number;
  readonly executed?: boolean;
  readonly unexecuted?: boolean;
  readonly reason?: Reason;
  readonly limits?: TransactionLimits;
  readonly recovery?: Problem["recovery"];

  constructor(problem: Problem) {
    super(`${problem.code}: ${problem.detail}`);
    this.status = problem.status;
    this.code = problem.code;
    this.detail = problem.detail;
    this.cluster_time = problem.cluster_time;
    this.executed = problem.executed;
    this.unexecuted = problem.unexecuted;
    this.reason = problem.reason;
    this.limits = problem.limits;
    this.recovery = problem.recovery;
  }
}

/** A quota stopped the call. It is no refusal: the cluster recorded nothing, and the same ID can be used again. */
export class QuotaError extends ProblemError {
  override readonly name = "QuotaError";

  /** `retryAfterMs` is how long the quota is expected to last. */
  constructor(
    problem: Problem,
    readonly retryAfterMs: number,
  ) {
    super(problem);
    this.message += `; this call recorded nothing, and can be repeated in ${retryAfterMs / 1000} s`;
  }
}

/** No node answered in time. A call that changes state throws OutcomeUnknownError instead. */
export class TimeoutError extends Error {
  override readonly name = "TimeoutError";
}

/** Reports each error of `operation` that does not state the payment's result as an unknown outcome. */
export async function withUnknownOutcome<T>(operation: Promise<T>, context = ""): Promise<T> {
  try {
    return await operation;
  } catch (error) {
    throw wrapErrorAfterEffect(error, context);
  }
}

export type RelayErrorCode =
  | ProblemCode
  | "insufficient_funds"
  | "payee_account_missing"
  | "transfer_blocked"
  | "gas_budget_exceeded"
  | "gas_unavailable";

/** A relay cannot deliver the payment now, so this call had nothing signed. Remove the cause, and retry with the same ID. */
export class RelayError extends Error {
  override readonly name = "RelayError";

  /** `code` is `unavailable` if the relay did not answer. */
  constructor(
    readonly code: RelayErrorCode,
    readonly detail: string,
  ) {
    super(`relay: ${code}: ${detail}`);
  }
}

/** Reports whether a relay has named a cause that a retry alone does not remove. */
export function isRelayRejection(error: unknown): boolean {
  return error instanceof RelayError && error.code !== "unavailable" && error.code !== "overloaded";
}

/** Returns the error of a call whose earlier step may have taken effect. `context` precedes its message. */
export function wrapErrorAfterEffect(error: unknown, context = ""): unknown {
  // Invalid bytes and a failed preflight also ask for the same ID, and a retry without a correction would never end.
  const resultTypes = [
    OutcomeUnknownError,
    InvalidTransactionError,
    RefusedError,
    FailedError,
    AlreadySignedError,
    UnusablePaymentError,
  ];
  return resultTypes.some((type) => error instanceof type) ||
    isRelayRejection(error) ||
    isProblem(error, "reconciliation_required")
    ? error
    : new OutcomeUnknownError(error, context + getErrorMessage(error), isProblem(error, "forbidden"));
}

export function isProblem(error: unknown, code: ProblemCode): boolean {
  return error instanceof ProblemError && error.code === code;
}

/**
 * Returns undefined if the cluster rejects a read that precedes a submission. The submission decides
 * access by itself: a revoked agent, for example, may still retry its own payment.
 */
export async function ignoreProblem<T>(read: Promise<T>): Promise<T | undefined> {
  try {
    return await read;
  } catch (error) {
    if (error instanceof ProblemError) {
      return undefined;
    }
    throw error;
  }
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : formatValue(error);
}

/** Formats an untrusted value for an error message, escaped and truncated. */
export function formatValue(value: unknown): string {
  return inspect(value, { maxStringLength: 160, depth: 1, breakLength: Infinity });
}

/** The wallets exist, but must not be funded yet. Repeat the call once another operator is up. */
export class UnconfirmedWalletError extends Error {
  override readonly name = "UnconfirmedWalletError";

  constructor(walletId: string, operators: readonly number[]) {
    super(
      `wallet "${walletId}" exists, but operators ${operators.join(" and ")} lack its key: ` +
        "repeat the call for its address once one of them is up",
    );
  }
}
