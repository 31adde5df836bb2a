import { setTimeout as sleep } from "node:timers/promises";

import { base64 } from "@scure/base";

import { runWithChildSignal } from "./abort.js";
import { parseAddress } from "./address.js";
import { formatAmount, parseAmount } from "./amount.js";
import { deriveNonce } from "./authorization.js";
import type { SolanaNetwork, TokenDomain, TransferRequest } from "./builder.js";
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
  isProblem,
  ProblemError,
  RefusedError,
  withUnknownOutcome,
  wrapErrorAfterEffect,
} from "./errors.js";
import { UnhealthyServerError } from "./healtherror.js";
import { PayeeIsNoOwnerError } from "./payeeerror.js";
import type { Relay } from "./relay.js";
import { Semaphore } from "./semaphore.js";
import { PaymentSender, type SenderClient, type SettledPayment } from "./send.js";
import { verifySignature } from "./signature.js";
import {
  MAX_CONCURRENT_SUBMISSIONS,
  MAX_SUBMISSION_COUNT,
  RESUBMIT_DELAY_MS,
  TransactionSubmitter,
  type Submission,
} from "./submission.js";
import type {
  Chain,
  CheckResult,
  Intent,
  OpenPayment,
  Payment,
  SignedPayment,
  WalletDetails,
  Withdrawal,
} from "./types.js";
import { withholdAddress } from "./unconfirmed.js";
import { checkId, checkPayeeChain, isSameIntent, normalizeIntent } from "./validation.js";
import { ValidityHint } from "./validity.js";

const OPEN_STATUSES = ["pending_approval", "approved", "signing"];

export interface BuildRequest extends TransferRequest {
  wallet: Wallet;
}

/** Makes the bytes that carry out an intent: different ones for each request ID, and fresh ones on each call. */
export type TransactionBuilder = (request: BuildRequest) => Uint8Array | Promise<Uint8Array>;

export interface WithdrawalOptions extends CallOptions {
  /** The wallet's `freeze_count` that the caller has read. By default the call reads it when it starts. */
  freezeCount?: number;
}

/** The methods of `Client` that a wallet calls. */
interface WalletClient extends SenderClient {
  authorizeWithdrawal: (
    business: string,
    wallet: string,
    requestId: string,
    withdrawal: Withdrawal,
    options?: WithdrawalOptions,
  ) => Promise<void>;
  checkPayment: (
    business: string,
    wallet: string,
    payment: { intent: Intent; transaction?: Uint8Array },
    options?: CallOptions,
  ) => Promise<CheckResult>;
}

/**
 * An agent's or an admin's handle on a wallet whose address three operators confirmed. Every signature that it
 * returns is valid for that address.
 */
export class Wallet {
  readonly id: string;
  readonly chain: Chain;
  /** Throws UnconfirmedWalletError if only three operators held the wallet's key when it was opened. */
  readonly address: string;
  /** The address that the wallet's transactions name, even if only three operators hold its key. Fund only `address`. */
  readonly payerAddress: string;
  /** The chain ID and token contract of the cluster's Base wallets, from the pinned manifest. */
  readonly baseToken: TokenDomain;
  /** The network of the cluster's Solana wallets, from the pinned manifest. */
  readonly solanaNetwork: SolanaNetwork;
  readonly #client: WalletClient;
  readonly #connection: Connection;
  readonly #validityHint: ValidityHint;
  readonly #sender: PaymentSender;
  readonly #semaphore = new Semaphore(MAX_CONCURRENT_SUBMISSIONS);
  /** The handle that builders get, whose `address` is never withheld. */
  readonly #payer: Wallet;

  /** Use `Client.openWallet`. */
  constructor(
    client: WalletClient,
    connection: Connection,
    readonly business: string,
    details: WalletDetails,
    withholdsAddress = false,
  ) {
    this.id = details.id;
    this.chain = details.chain;
    this.address = this.payerAddress = details.address;
    this.baseToken = connection.manifest.baseToken;
    this.solanaNetwork = connection.manifest.solanaNetwork;
    this.#client = client;
    this.#connection = connection;
    this.#payer = withholdsAddress ? new Wallet(client, connection, business, details) : this;
    this.#sender = new PaymentSender(client, this.#payer, details.address_proof, connection.timeoutMs);
    this.#validityHint = new ValidityHint(details.policy.max_authorization_seconds ?? 0, details.policy.version);
    if (withholdsAddress) {
      withholdAddress(this, details.unconfirmed_operators);
    }
  }

  /**
   * Builds a transaction and returns the signed payment. If the payment needs approval, it waits for
   * the decision until the signal aborts, and then has fresh bytes signed. An outage that outlasts
   * the client's timeout ends that wait with an OutcomeUnknownError.
   *
   * `requestId` identifies the purchase. Another call with the same ID and intent, even concurrently
   * or from another process, resumes that payment or returns its stored transaction and signature.
   * With another intent, it throws a ProblemError with the code `request_id_conflict`.
   * Bytes that the cluster rejects throw InvalidTransactionError, and do not use up the ID.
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

  /**
   * Is {@link pay} with the relay's builder, followed by {@link deliver}. It resolves once the payee is paid, and the
   * wallet needs no SOL or ETH. Another call with the same ID and intent never pays twice.
   */
  async send(requestId: string, intent: Intent, relay: Relay, options?: CallOptions): Promise<SettledPayment> {
    const payment = await this.pay(requestId, intent, this.createRelayBuilder(relay, options), options);
    return this.deliver(payment, relay, options);
  }

  /**
   * Returns the builder of USDC transfers whose fee `relay` pays. It throws RelayError if the wallet's balance, the
   * payee's token account or the gas budget would keep the transfer from executing.
   */
  createRelayBuilder(relay: Relay, options?: CallOptions): TransactionBuilder {
    return (request) => this.#sender.buildTransaction(request, relay, options?.signal);
  }

  /**
   * Gives a signed payment or withdrawal of USDC to `relay`, and waits until a finalized block decides it. It throws
   * UnsettledError or OutcomeUnknownError. The relay continues after the signal has aborted.
   */
  deliver(payment: SignedPayment, relay: Relay, options?: CallOptions): Promise<SettledPayment> {
    return this.#sender.deliverPayment(payment, relay, options?.signal);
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
   * admin, returns the stored transaction and signature. Bytes that the cluster rejects throw
   * InvalidTransactionError, and keep the authorization. If a freeze or an edit cancels it meanwhile, the error is
   * `forbidden`, and another call is a new vote. Any other fault after it is an OutcomeUnknownError.
   */
  async withdraw(
    requestId: string,
    withdrawal: Withdrawal,
    build: TransactionBuilder,
    options?: WithdrawalOptions,
  ): Promise<SignedPayment> {
    await this.#client.authorizeWithdrawal(this.business, this.id, requestId, withdrawal, options);
    const request = { wallet: this.#payer, requestId, isWithdrawal: true, ...describeWithdrawal(withdrawal) };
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
    const request = {
      wallet: this.#payer,
      requestId: checkId("requestId", requestId),
      intent: normalizeIntent(intent),
    };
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

  async #buildAndSubmit(request: BuildRequest, build: TransactionBuilder, options?: CallOptions): Promise<Payment> {
    // The policy's limit does not apply to a withdrawal.
    const hint = request.isWithdrawal ? new ValidityHint(0, 0) : this.#validityHint;
    const initialLimit = hint.selectLimit();
    const send = (submission: Submission): Promise<Payment> => this.#submitTransaction(request, submission);
    const buildOrResume: TransactionBuilder = async (buildRequest) => {
      try {
        return await build(buildRequest);
      } catch (error) {
        if (!(error instanceof PayeeIsNoOwnerError || error instanceof UnhealthyServerError)) {
          throw error;
        }
        return this.#sender.findStoredTransaction(request.requestId, error, options?.signal);
      }
    };
    const submitter = new TransactionSubmitter(
      this.#connection,
      this.#semaphore,
      request,
      buildOrResume,
      send,
      initialLimit,
    );
    let payment: Payment | undefined;
    try {
      return (payment = await submitter.submitUntilDecided(options?.signal));
    } finally {
      hint.recordCall(initialLimit, submitter.limitSeconds, payment?.policy_version.wallet);
    }
  }

  /** The stored payment comes first, because a builder may fail once the funds are gone. */
  async #signWithdrawal(
    request: BuildRequest,
    build: TransactionBuilder,
    options?: CallOptions,
  ): Promise<SignedPayment> {
    let payment = await ignoreProblem(this.getPayment(request.requestId, options));
    payment ??= await this.#buildAndSubmit(request, build, options);
    for (;;) {
      checkTransfer(payment, request);
      const result = reportVerdict(payment);
      if (result.status === "signed") {
        return result;
      }
      payment = await withUnknownOutcome(this.#advancePayment(request, build, options));
    }
  }

  /** Returns the stored payment if an earlier call sent other bytes for the same transfer. */
  async #submitTransaction(request: BuildRequest, { bytes, validUntil, ...options }: Submission): Promise<Payment> {
    const { requestId, intent, isWithdrawal } = request;
    const transaction = base64.encode(bytes);
    const call: RequestOptions<Payment> = isWithdrawal
      ? { ...options, collection: "withdrawals", suffix: "/transaction", body: { transaction } }
      : { ...options, body: { intent, transaction } };
    const verify = (answer: Payment): void => {
      checkTransfer(answer, request);
      this.#verifyPayment(requestId, answer);
    };
    for (let count = 1; ; count++) {
      let conflict: unknown;
      try {
        return await this.#connection.request("PUT", [this.business, this.id, requestId], {
          ...call,
          query: { valid_until: String(validUntil) },
          verify,
          resolvesConflict: true,
          transaction,
          needsSealReceipt: !containsRequestId(this.chain, Buffer.from(bytes), requestId),
        });
      } catch (error) {
        if (!isProblem(error, "request_id_conflict")) {
          // A node that has reported a conflict falsely may still pass the request on.
          throw count === 1 ? error : wrapErrorAfterEffect(error);
        }
        conflict = error;
      }
      const stored = await this.#getStoredPayment(requestId, { signal: call.signal }).catch((error: unknown) => {
        if (!isProblem(error, "not_found")) {
          throw wrapErrorAfterEffect(error);
        }
        // An agent with limits cannot read another key's payment, so nothing confirms the conflict.
        if (count === MAX_SUBMISSION_COUNT) {
          throw wrapErrorAfterEffect(conflict);
        }
        return undefined;
      });
      if (stored !== undefined && isSameTransfer(stored, request)) {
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
      if (!verifySignature(this.payerAddress, base64.decode(transaction), base64.decode(signature))) {
        throw new Error(`signature ${formatValue(signature)} is not valid for address ${this.payerAddress}`);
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
function isSameTransfer(payment: Payment, { intent, otherAsset, isWithdrawal }: BuildRequest): boolean {
  if (payment.status === "failed" && payment.reason?.code === "outcome_unknown") {
    return true; // It stands for a payment that the cluster has lost, and so may lack its intent.
  }
  const units = isWithdrawal ? String(otherAsset?.units ?? parseAmount(intent.amount)) : undefined;
  return isSameIntent(payment.intent, intent) && payment.withdrawal?.units === units;
}

function checkTransfer(payment: Payment, request: BuildRequest): void {
  if (!isSameTransfer(payment, request)) {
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
