import { setTimeout as sleep } from "node:timers/promises";

import { base64 } from "@scure/base";

import { parseAddress } from "./address.js";
import { parseAmount } from "./amount.js";
import type { TokenDomain } from "./authorization.js";
import { POLL_WAIT_MS, type CallOptions, type Connection, type WaitOptions } from "./connection.js";
import { FailedError, formatValue, OutcomeUnknownError, ProblemError, RefusedError } from "./errors.js";
import { verifySignature } from "./signature.js";
import type { Chain, Intent, OpenPayment, Payment, SignedPayment, WalletDetails } from "./types.js";
import { checkId, isSameIntent, normalizeIntent } from "./validation.js";

/** The cluster evaluates an approved payment again only for a request with a later timestamp. */
const RESUBMIT_DELAY_MS = 50;
const OPEN_STATUSES = ["pending_approval", "approved", "signing"];

export interface BuildRequest {
  wallet: Wallet;
  requestId: string;
  intent: Intent;
}

/** Makes the bytes that carry out an intent: different ones for each request ID, and fresh ones on each call. */
export type TransactionBuilder = (request: BuildRequest) => Uint8Array | Promise<Uint8Array>;

/**
 * An agent's handle on a wallet whose address three operators confirmed. Every signature that it
 * returns is valid for that address.
 */
export class Wallet {
  readonly id: string;
  readonly chain: Chain;
  readonly address: string;
  /** The chain ID and token contract of the cluster's Base wallets, from the pinned manifest. */
  readonly baseToken: TokenDomain;
  readonly #connection: Connection;

  /** Use `Client.openWallet`. */
  constructor(
    connection: Connection,
    readonly business: string,
    details: WalletDetails,
  ) {
    this.id = details.id;
    this.chain = details.chain;
    this.address = details.address;
    this.baseToken = connection.manifest.baseToken;
    this.#connection = connection;
  }

  /**
   * Builds a transaction and returns the signed payment. If the payment needs approval, it waits for
   * the decision until the signal aborts, and then has fresh bytes signed.
   *
   * `requestId` identifies the purchase. Another call with the same ID and intent, even concurrently
   * or from another process, resumes that payment or returns its stored transaction and signature.
   * With another intent, it throws a ProblemError with the code `request_id_conflict`.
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

  /** Resolves once a payment is approved or signed, and throws RefusedError if it is rejected or expires. */
  async waitForDecision(requestId: string, options?: CallOptions): Promise<SignedPayment | OpenPayment> {
    checkId("requestId", requestId);
    return reportVerdict(await withUnknownOutcome(this.#pollDecision(requestId, options)));
  }

  /**
   * Returns a payment in any state, and verifies the signature of a signed one. `waitMs` holds the
   * call while the payment is `pending_approval` or `signing`.
   */
  getPayment(requestId: string, options?: WaitOptions): Promise<Payment> {
    const verify = (answer: Payment): void => this.#verifyPayment(requestId, answer);
    return this.#connection.request("GET", [this.business, this.id, requestId], { ...options, verify });
  }

  #createRequest(requestId: string, intent: Intent): BuildRequest {
    const request = { wallet: this, requestId: checkId("requestId", requestId), intent: normalizeIntent(intent) };
    if (parseAddress(intent.payee).chain !== this.chain) {
      throw new TypeError(`payee ${intent.payee} is not on chain ${this.chain}, which wallet "${this.id}" pays on`);
    }
    return request;
  }

  async #pollDecision(requestId: string, options?: CallOptions): Promise<Payment> {
    for (;;) {
      const payment = await this.getPayment(requestId, { ...options, waitMs: POLL_WAIT_MS });
      if (payment.status === "approved") {
        await sleep(RESUBMIT_DELAY_MS);
      }
      if (payment.status !== "pending_approval" && payment.status !== "signing") {
        return payment;
      }
    }
  }

  async #advancePayment(request: BuildRequest, build: TransactionBuilder, options?: CallOptions): Promise<Payment> {
    const payment = await this.#pollDecision(request.requestId, options);
    checkIntent(payment, request.intent);
    return payment.status === "approved" ? this.#buildAndSubmit(request, build, options) : payment;
  }

  async #buildAndSubmit(request: BuildRequest, build: TransactionBuilder, options?: CallOptions): Promise<Payment> {
    const { requestId, intent } = request;
    const transaction = base64.encode(await build(request));
    const verify = (answer: Payment): void => {
      checkIntent(answer, intent);
      answer.transaction = transaction; // The response to a PUT omits it.
      this.#verifyPayment(requestId, answer);
    };
    try {
      return await this.#connection.request("PUT", [this.business, this.id, requestId], {
        ...options,
        body: { intent, transaction },
        verify,
      });
    } catch (error) {
      if (!(error instanceof ProblemError) || error.code !== "request_id_conflict") {
        throw error;
      }
      // An earlier call sent other bytes under this ID. With the same intent, it is this payment.
      const stored = await withUnknownOutcome(this.#getStoredPayment(requestId, options));
      if (!isSameIntent(stored.intent, intent)) {
        const detail = `payment "${requestId}" has intent ${JSON.stringify(stored.intent)}, and this call has ${JSON.stringify(intent)}`;
        throw new ProblemError({ status: error.status, code: error.code, detail });
      }
      return stored;
    }
  }

  async #getStoredPayment(requestId: string, options?: CallOptions): Promise<Payment> {
    const payment = await this.getPayment(requestId, options);
    return payment.status === "signing" ? this.#pollDecision(requestId, options) : payment;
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

function checkIntent(payment: Payment, expected: Intent): void {
  if (!isSameIntent(payment.intent, expected)) {
    throw new Error(`the answer has intent ${formatValue(payment.intent)}, expected ${formatValue(expected)}`);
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

async function withUnknownOutcome<T>(operation: Promise<T>): Promise<T> {
  try {
    return await operation;
  } catch (error) {
    throw error instanceof OutcomeUnknownError ? error : new OutcomeUnknownError(error);
  }
}
