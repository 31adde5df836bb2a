import { setTimeout as sleep } from "node:timers/promises";

import { base64 } from "@scure/base";

import { runUntilAborted, runWithChildSignal } from "./abort.js";
import { parseAddress } from "./address.js";
import { formatAmount, parseAmount } from "./amount.js";
import { deriveNonce, getLifetimeMs, type TokenDomain } from "./authorization.js";
import type { Client } from "./client.js";
import {
  POLL_WAIT_MS,
  type CallOptions,
  type Connection,
  type RequestOptions,
  type WaitOptions,
} from "./connection.js";
import {
  FailedError,
  formatValue,
  ignoreProblem,
  InvalidTransactionError,
  isProblem,
  ProblemError,
  RefusedError,
  withUnknownOutcome,
  wrapErrorAfterEffect,
} from "./errors.js";
import type { SolanaNetwork } from "./manifest.js";
import { verifySignature } from "./signature.js";
import { detectEarlyExpiry, MAX_SUBMISSION_COUNT, repeatSubmission, runUntilExpiry } from "./submission.js";
import type {
  Chain,
  CheckResult,
  Intent,
  OpenPayment,
  Payment,
  Reason,
  ReasonCode,
  SignedPayment,
  WalletDetails,
  WalletPolicy,
  Withdrawal,
} from "./types.js";
import { checkId, checkPayeeChain, isSameIntent, normalizeIntent } from "./validation.js";

/** Paces the submissions of a payment that stays approved. */
const RESUBMIT_DELAY_MS = 1000;
/** Leaves time to send a signed transaction. Its blockhash is valid for about a minute, of which finalization has taken 13 s. */
const BLOCKHASH_LIFETIME_MS = 35_000;
const OPEN_STATUSES = ["pending_approval", "approved", "signing"];
/** The refusals that other bytes for the same intent can avoid. */
const TRANSACTION_REASONS: ReasonCode[] = [
  "transaction_invalid",
  "transaction_mismatch",
  "fee_limit_exceeded",
  "duplicate_transaction",
];

export interface BuildRequest {
  wallet: Wallet;
  requestId: string;
  intent: Intent;
  /** Says that the fee and validity limits of the wallet's policy do not apply. */
  isWithdrawal?: boolean;
  /** Replaces the intent's USDC in a withdrawal of another asset. Without `token`, that is the native coin. */
  otherAsset?: { token?: string; units: bigint };
}

/** Makes the bytes that carry out an intent: different ones for each request ID, and fresh ones on each call. */
export interface TransactionBuilder {
  (request: BuildRequest): Uint8Array | Promise<Uint8Array>;
  /** Reports whether the cluster accepts all of this builder's bytes under `policy`, so that they need no dry run. */
  isAlwaysValid?: (policy: WalletPolicy) => boolean;
  /** Reports whether `policy` shortens the validity of this builder's bytes, so that a newer policy must be read. */
  isShortenedBy?: (policy: WalletPolicy) => boolean;
}

/**
 * An agent's or an admin's handle on a wallet whose address three operators confirmed. Every signature that it
 * returns is valid for that address.
 */
export class Wallet {
  readonly id: string;
  readonly chain: Chain;
  readonly address: string;
  /** The chain ID and token contract of the cluster's Base wallets, from the pinned manifest. */
  readonly baseToken: TokenDomain;
  /** The network of the cluster's Solana wallets, from the pinned manifest. */
  readonly solanaNetwork: SolanaNetwork;
  readonly #client: Client;
  readonly #connection: Connection;
  #policy: WalletPolicy;
  /** The latest policy version under which a payment had `fee_limit_exceeded` or an unexpected approval tier. */
  #minPolicyVersion = 0;
  /** The read of the policy that is in progress. */
  #policyRead?: Promise<void>;

  /** Use `Client.openWallet`. */
  constructor(
    client: Client,
    connection: Connection,
    readonly business: string,
    details: WalletDetails,
  ) {
    this.id = details.id;
    this.chain = details.chain;
    this.address = details.address;
    this.baseToken = connection.manifest.baseToken;
    this.solanaNetwork = connection.manifest.solanaNetwork;
    this.#client = client;
    this.#connection = connection;
    this.#policy = details.policy;
  }

  /** The policy as this handle last read it. `Client.getWallet` returns the current one. */
  get policy(): WalletPolicy {
    return this.#policy;
  }

  /**
   * Builds a transaction and returns the signed payment. If the payment needs approval, it waits for
   * the decision until the signal aborts, and then has fresh bytes signed. An outage that outlasts
   * the client's timeout ends that wait with an OutcomeUnknownError.
   *
   * `requestId` identifies the purchase. Another call with the same ID and intent, even concurrently
   * or from another process, resumes that payment or returns its stored transaction and signature.
   * With another intent, it throws a ProblemError with the code `request_id_conflict`.
   * Bytes that the cluster would refuse throw InvalidTransactionError, and do not use up the ID.
   */
  async pay(
    requestId: string,
    intent: Intent,
    build: TransactionBuilder,
    options?: CallOptions,
  ): Promise<SignedPayment> {
    const request = this.#createRequest(requestId, intent);
    let payment = reportVerdict(await this.#buildAndSubmit(request, build, options));
    while (payment.status !== "signed") {
      // Whatever goes wrong from here on, the payment exists and may still be signed.
      payment = reportVerdict(await withUnknownOutcome(this.#advancePayment(request, build, options)));
    }
    return payment;
  }

  /** Is like {@link pay}, but returns an open payment instead of waiting for approvers. */
  async startPayment(
    requestId: string,
    intent: Intent,
    build: TransactionBuilder,
    options?: CallOptions,
  ): Promise<SignedPayment | OpenPayment> {
    return reportVerdict(await this.#buildAndSubmit(this.#createRequest(requestId, intent), build, options));
  }

  /**
   * Votes for a withdrawal, with an admin's key. Below the quorum it throws PendingChangeError. Otherwise
   * it builds fresh bytes and returns their signed payment. Another call with the same arguments, as any
   * admin, returns the stored transaction and signature. Bytes that the cluster would refuse throw
   * InvalidTransactionError, and keep the authorization. If a freeze or an edit cancels it meanwhile, the error is
   * `forbidden`, and another call is a new vote. Any other fault after it is an OutcomeUnknownError.
   */
  async withdraw(
    requestId: string,
    withdrawal: Withdrawal,
    build: TransactionBuilder,
    options?: CallOptions,
  ): Promise<SignedPayment> {
    await this.#client.authorizeWithdrawal(this.business, this.id, requestId, withdrawal, options);
    const request = { wallet: this, requestId, isWithdrawal: true, ...describeWithdrawal(withdrawal) };
    const context = `withdrawal "${requestId}" is authorized, and this call has no signature for it: `;
    return this.#signWithdrawal(request, build, options).catch((error: unknown) => {
      throw isProblem(error, "forbidden") ? error : wrapErrorAfterEffect(error, context);
    });
  }

  /** Resolves once a payment is approved or signed, and throws RefusedError if it is rejected or expires. */
  async waitForDecision(requestId: string, options?: CallOptions): Promise<SignedPayment | OpenPayment> {
    checkId("requestId", requestId);
    return reportVerdict(await withUnknownOutcome(this.#pollDecision(requestId, options)));
  }

  /**
   * Returns a payment in any state, and verifies the signature of a signed one and the receipt that binds its
   * transaction to `requestId`. `waitMs` holds the call while the payment is `pending_approval` or `signing`.
   */
  getPayment(requestId: string, options?: WaitOptions): Promise<Payment> {
    const verify = (answer: Payment): void => this.#verifyPayment(requestId, answer);
    return this.#connection.fetchPayment([this.business, this.id, requestId], { ...options, verify });
  }

  /** Returns what the policy would say to a payment now. It reserves nothing. */
  checkPayment(payment: { intent: Intent; transaction?: Uint8Array }, options?: CallOptions): Promise<CheckResult> {
    return this.#client.checkPayment(this.business, this.id, payment, options);
  }

  #createRequest(requestId: string, intent: Intent): BuildRequest {
    const request = { wallet: this, requestId: checkId("requestId", requestId), intent: normalizeIntent(intent) };
    checkPayeeChain(intent.payee, this.chain);
    return request;
  }

  async #pollDecision(
    requestId: string,
    options?: CallOptions,
    waitingStatuses = ["pending_approval", "signing"],
  ): Promise<Payment> {
    for (;;) {
      const payment = await this.getPayment(requestId, { ...options, waitMs: POLL_WAIT_MS });
      if (!waitingStatuses.includes(payment.status)) {
        return payment;
      }
    }
  }

  async #advancePayment(request: BuildRequest, build: TransactionBuilder, options?: CallOptions): Promise<Payment> {
    const payment = await this.#pollDecision(request.requestId, options);
    checkTransfer(payment, request);
    const result = payment.status === "approved" ? await this.#buildAndSubmit(request, build, options) : payment;
    if (result.status === "approved") {
      await runWithChildSignal((signal) => sleep(RESUBMIT_DELAY_MS, undefined, { signal }), options?.signal);
    }
    return result;
  }

  /** A refusal is final for its request ID, so bytes that might cause one get a dry run first. */
  async #submitFreshTransaction(
    request: BuildRequest,
    build: TransactionBuilder,
    latestTimestamp: number | undefined,
    callSignal?: AbortSignal,
  ): Promise<Payment> {
    const policy = this.#policy;
    const bytes = await runUntilAborted(() => build(request), callSignal);
    const checkAndSubmit = async (signal?: AbortSignal): Promise<Payment> => {
      const check: Partial<CheckResult> | undefined = this.#needsDryRun(request.intent, build, policy)
        ? await withUnknownOutcome(
            ignoreProblem(this.checkPayment({ intent: request.intent, transaction: bytes }, { signal })),
          )
        : undefined;
      const reason =
        check?.reason &&
        (await withUnknownOutcome(this.#findTransactionRefusal(request.requestId, bytes, check.reason, { signal })));
      if (
        reason === undefined &&
        build.isShortenedBy?.(policy) &&
        (check?.policy_version?.wallet ?? 0) > policy.version
      ) {
        await withUnknownOutcome(this.#refreshPolicy(policy, callSignal));
        if (this.#policy.max_authorization_seconds !== policy.max_authorization_seconds) {
          return this.#submitFreshTransaction(request, build, latestTimestamp, callSignal);
        }
      }
      if (reason === undefined) {
        const transaction = base64.encode(bytes);
        const payment = await this.#submitTransaction(request, transaction, {
          signal,
          latestTimestamp,
          body: { intent: request.intent, transaction },
        });
        const hasStaleTiers =
          this.chain === "base" && payment.status === "pending_approval" && !needsApproval(request.intent, policy);
        if (hasStaleTiers || payment.reason?.code === "fee_limit_exceeded") {
          this.#minPolicyVersion = Math.max(this.#minPolicyVersion, payment.policy_version.wallet);
        }
        return payment;
      }
      // A builder may derive its bytes from the policy, so it runs again if that has changed.
      await withUnknownOutcome(this.#refreshPolicy(policy, signal));
      if (this.#policy.version <= policy.version) {
        throw new InvalidTransactionError(request.requestId, reason);
      }
      return this.#submitFreshTransaction(request, build, latestTimestamp, callSignal);
    };
    return this.#runUntilExpiry(checkAndSubmit, bytes, callSignal);
  }

  /** A lowered `max_authorization_seconds` must not discard approvals, so a Base payment that needs any gets a dry run. */
  #needsDryRun(intent: Intent, build: TransactionBuilder, policy: WalletPolicy): boolean {
    const canLoseApprovals = this.chain === "base" && needsApproval(intent, policy);
    return canLoseApprovals || policy.version < this.#minPolicyVersion || !build.isAlwaysValid?.(policy);
  }

  /** Replaces the policy if it is still `stale`. Concurrent calls share one read, which no caller's signal aborts. */
  async #refreshPolicy(stale: WalletPolicy, signal?: AbortSignal): Promise<void> {
    const readPolicy = async (): Promise<void> => {
      this.#policy = (await this.#client.getWallet(this.business, this.id)).policy;
    };
    // A read that started before this call has used part of its timeout, so its failure is retried once.
    for (let canRetry = this.#policyRead !== undefined; this.#policy === stale; canRetry = false) {
      signal?.throwIfAborted();
      const read = (this.#policyRead ??= readPolicy().finally(() => (this.#policyRead = undefined)));
      try {
        await runUntilAborted(() => read, signal);
      } catch (error) {
        if (!canRetry || signal?.aborted) {
          throw error;
        }
      }
    }
  }

  #runUntilExpiry(
    operation: (signal?: AbortSignal) => Promise<Payment>,
    bytes: Uint8Array,
    signal?: AbortSignal,
  ): Promise<Payment> {
    const lifetimeMs = this.chain === "base" ? getLifetimeMs(bytes) : BLOCKHASH_LIFETIME_MS;
    const submit = this.chain === "base" ? detectEarlyExpiry(operation, lifetimeMs) : operation;
    return runUntilExpiry(submit, lifetimeMs, this.#connection.timeoutMs, signal);
  }

  /** Returns a dry run's `reason` if a submission would be refused for it, and `transaction` is its cause. */
  async #findTransactionRefusal(
    requestId: string,
    transaction: Uint8Array,
    reason: Reason,
    options?: CallOptions,
  ): Promise<Reason | undefined> {
    if (!TRANSACTION_REASONS.includes(reason.code)) {
      return undefined;
    }
    const stored = await ignoreProblem(this.getPayment(requestId, options));
    if (stored === undefined) {
      return reason;
    }
    // The cluster evaluates the bytes of a retry only after an approval, and a payment's own bytes are no duplicate.
    const isOwnDuplicate = reason.code === "duplicate_transaction" && stored.transaction === base64.encode(transaction);
    return ["pending_approval", "approved"].includes(stored.status) && !isOwnDuplicate ? reason : undefined;
  }

  #buildAndSubmit(request: BuildRequest, build: TransactionBuilder, options?: CallOptions): Promise<Payment> {
    return repeatSubmission(
      (latestTimestamp, signal) => this.#submitFreshTransaction(request, build, latestTimestamp, signal),
      this.#connection.timeoutMs,
      options?.signal,
    );
  }

  /** The stored payment comes first, because a builder may fail once the funds are gone. */
  async #signWithdrawal(
    request: BuildRequest,
    build: TransactionBuilder,
    options?: CallOptions,
  ): Promise<SignedPayment> {
    let payment = await ignoreProblem(this.getPayment(request.requestId, options));
    payment ??= await this.#buildAndSubmitWithdrawal(request, build, options);
    for (;;) {
      checkTransfer(payment, request, true);
      const result = reportVerdict(payment);
      if (result.status === "signed") {
        return result;
      }
      payment = await withUnknownOutcome(this.#pollDecision(request.requestId, options));
    }
  }

  #buildAndSubmitWithdrawal(request: BuildRequest, build: TransactionBuilder, options?: CallOptions): Promise<Payment> {
    const submit = async (_?: number, callSignal?: AbortSignal): Promise<Payment> => {
      const bytes = await runUntilAborted(() => build(request), callSignal);
      return this.#runUntilExpiry((signal) => this.#submitWithdrawal(request, bytes, { signal }), bytes, callSignal);
    };
    return repeatSubmission(submit, this.#connection.timeoutMs, options?.signal);
  }

  async #submitWithdrawal(request: BuildRequest, bytes: Uint8Array, options?: CallOptions): Promise<Payment> {
    const transaction = base64.encode(bytes);
    const call = { ...options, collection: "withdrawals", body: { transaction } } as const;
    const dryRun = this.#connection.request<CheckResult>("POST", [this.business, this.id, request.requestId], {
      ...call,
      suffix: "/check",
      isMutation: false,
    });
    const reason = (await withUnknownOutcome(ignoreProblem(dryRun)))?.reason;
    if (reason !== undefined) {
      // The reason may be the final refusal of an earlier submission, which no correction can change.
      const stored = await withUnknownOutcome(ignoreProblem(this.getPayment(request.requestId, options)));
      if (stored !== undefined) {
        return stored;
      }
      throw new InvalidTransactionError(request.requestId, reason);
    }
    return this.#submitTransaction(request, transaction, { ...call, suffix: "/transaction" });
  }

  /** Returns the stored payment if an earlier call sent other bytes for the same transfer. */
  async #submitTransaction(
    request: BuildRequest,
    transaction: string,
    call: RequestOptions<Payment>,
  ): Promise<Payment> {
    const { requestId, intent } = request;
    const isWithdrawal = call.collection === "withdrawals";
    const verify = (answer: Payment): void => {
      checkTransfer(answer, request, isWithdrawal);
      this.#verifyPayment(requestId, answer);
    };
    for (let count = 1; ; count++) {
      try {
        return await this.#connection.request("PUT", [this.business, this.id, requestId], {
          ...call,
          verify,
          resolvesConflict: true,
          transaction,
          needsSealReceipt: !containsRequestId(this.chain, Buffer.from(transaction, "base64"), requestId),
        });
      } catch (error) {
        if (!isProblem(error, "request_id_conflict")) {
          // A node that has reported a conflict falsely may still pass the request on.
          throw count === 1 ? error : wrapErrorAfterEffect(error);
        }
      }
      const stored = await this.#getStoredPayment(requestId, { signal: call.signal }).catch((error: unknown) => {
        if (!isProblem(error, "not_found") || count === MAX_SUBMISSION_COUNT) {
          throw wrapErrorAfterEffect(error);
        }
        return undefined;
      });
      if (stored !== undefined && isSameTransfer(stored, request, isWithdrawal)) {
        return stored;
      }
      if (stored !== undefined) {
        const detail = `${stored.withdrawal ? "withdrawal" : "payment"} "${requestId}" has intent ${JSON.stringify(stored.intent)}, and this call has ${JSON.stringify(intent)}; its status is ${stored.status}, and a new ID would be a separate payment`;
        throw new ProblemError({ status: 409, code: "request_id_conflict", detail });
      }
    }
  }

  async #getStoredPayment(requestId: string, options?: CallOptions): Promise<Payment> {
    const payment = await this.getPayment(requestId, options);
    return payment.status === "signing" ? this.#pollDecision(requestId, options, ["signing"]) : payment;
  }

  #verifyPayment(requestId: string, payment: Payment): void {
    const { status, transaction = "", signature = "" } = payment;
    if (payment.request_id !== requestId) {
      throw new Error(`the answer is payment ${formatValue(payment.request_id)}, expected "${requestId}"`);
    }
    parseAmount(payment.intent.amount); // Throws if the answer has no intent.
    if (status === "signed") {
      if (!verifySignature(this.address, base64.decode(transaction), base64.decode(signature))) {
        throw new Error(`signature ${formatValue(signature)} is not valid for address ${this.address}`);
      }
    } else if (status === "refused" || status === "failed" ? !payment.reason : !OPEN_STATUSES.includes(status)) {
      throw new Error(
        `payment "${requestId}" has status ${formatValue(status)} and reason ${formatValue(payment.reason)}`,
      );
    }
  }
}

/** Returns the intent that the cluster gives the payment of a valid withdrawal, and what a builder needs besides. */
function describeWithdrawal({
  asset,
  payee,
  units,
  description,
}: Withdrawal): Pick<BuildRequest, "intent" | "otherAsset"> {
  const token = ["USDC", "SOL", "ETH"].includes(asset) ? undefined : parseAddress(asset).address;
  const intent = {
    asset: (token ?? asset) as Intent["asset"],
    payee: parseAddress(payee).address,
    amount: formatAmount(asset === "USDC" ? BigInt(units) : 0n),
    ...(description && { description }),
  };
  return asset === "USDC" ? { intent } : { intent, otherAsset: { token, units: BigInt(units) } };
}

/**
 * Reports whether `transaction` has the nonce or the final memo that the SDK's builders derive from `requestId`.
 * A signature of such bytes cannot be another payment's.
 */
function containsRequestId(chain: Chain, transaction: Buffer, requestId: string): boolean {
  // The memo has no accounts, and the message has no lookup tables.
  const suffix = Buffer.from([0, requestId.length, ...Buffer.from(requestId), 0]);
  return chain === "base"
    ? transaction.includes(deriveNonce(requestId))
    : suffix.equals(transaction.subarray(-suffix.length));
}

/** Reports whether `payment` makes the transfer that the request asks for, with any bytes. */
function isSameTransfer(payment: Payment, { intent, otherAsset }: BuildRequest, isWithdrawal: boolean): boolean {
  const units = isWithdrawal ? String(otherAsset?.units ?? parseAmount(intent.amount)) : undefined;
  return isSameIntent(payment.intent, intent) && payment.withdrawal?.units === units;
}

function checkTransfer(payment: Payment, request: BuildRequest, isWithdrawal = false): void {
  if (!isSameTransfer(payment, request, isWithdrawal)) {
    throw new Error(
      `the answer has intent ${formatValue(payment.intent)} and withdrawal ${formatValue(payment.withdrawal)}, expected ${formatValue(request.intent)}`,
    );
  }
}

/** Turns a verified payment that is refused or failed into its error. */
function reportVerdict(payment: Payment): SignedPayment | OpenPayment {
  if (payment.reason && payment.status === "refused") {
    throw new RefusedError(payment, payment.reason);
  }
  if (payment.reason && payment.status === "failed") {
    throw new FailedError(payment, payment.reason);
  }
  return payment as SignedPayment | OpenPayment;
}

function needsApproval({ amount }: Intent, policy: WalletPolicy): boolean {
  return (policy.approvals ?? []).some(({ above }) => parseAmount(amount) > parseAmount(above));
}
