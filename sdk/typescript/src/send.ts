// Takes a wallet's payments through a relay to their settlement.

import { setTimeout as sleep } from "node:timers/promises";

import { runWithChildSignal } from "./abort.js";
import { createAuthorizationBuilder, DEFAULT_VALIDITY_SECONDS } from "./authorization.js";
import type { TransferRequest, WalletIdentity } from "./builder.js";
import type { CallOptions } from "./connection.js";
import {
  FailedError,
  getErrorMessage,
  isProblem,
  OutcomeUnknownError,
  RefusedError,
  RelayError,
  wrapErrorAfterEffect,
} from "./errors.js";
import { keepFundsHeld } from "./holdrenewal.js";
import type { List } from "./list.js";
import { postToRelay, type Relay } from "./relay.js";
import { limitBlockhashAge } from "./slottime.js";
import type { TransferOptions } from "./solanatransfer.js";
import type { AddressProof, Payment, SignedPayment, WalletDetails } from "./types.js";

/** How long after a preflight its payment may be signed. The relay holds the funds for 10 s. */
const PREFLIGHT_LIFETIME_MS = 8000;
/** Allows for an error in the estimate of the cluster's time. */
const SEAL_MARGIN_MS = 2000;
/** Exceeds the time in which Solana accepts a blockhash, even at 600 ms a block. */
const MAX_BLOCKHASH_LIFETIME_MS = 90_000;

/** A payment that a finalized block has executed. */
export interface SettledPayment {
  payment: SignedPayment;
  transactionId: string;
}

interface Settlement {
  outcome: "settled" | "open" | "unknown" | UnsettledError["outcome"];
  transaction_id?: string;
  detail?: string;
  retry_after_seconds?: number;
}

interface SolanaPlan {
  fee_payer: TransferOptions["feePayer"];
  blockhash: Awaited<ReturnType<Required<TransferOptions>["getBlockhash"]>>;
  compute_unit_limit: number;
  compute_unit_price?: number;
  create_payee_account?: boolean;
  slot_duration_ms?: number;
}

/** The payment is signed and stays counted, but it can never execute. */
export class UnsettledError extends Error {
  override readonly name = "UnsettledError";

  constructor(
    readonly payment: SignedPayment,
    readonly outcome: "expired" | "reverted" | "replaced",
    readonly transactionId?: string,
    detail = `see transaction ${transactionId}`,
  ) {
    super(`payment "${payment.request_id}" is signed, and its settlement is ${outcome}: ${detail}`);
  }
}

/** The methods of `Client` that a sender calls. */
export interface SenderClient {
  getWallet: (business: string, wallet: string, options: CallOptions) => Promise<WalletDetails>;
  listPayments: (business: string, filter: { wallet: string; requestId: string; status: "signed" }) => List<Payment>;
}

export class PaymentSender {
  constructor(
    private readonly client: SenderClient,
    private readonly wallet: WalletIdentity & {
      getPayment: (requestId: string, options: CallOptions) => Promise<Payment>;
    },
    private proof: AddressProof,
    private readonly timeoutMs: number,
  ) {}

  async buildTransaction(request: TransferRequest, relay: Relay, signal?: AbortSignal): Promise<Uint8Array> {
    const intent = { ...request.intent, description: undefined };
    const body = { request_id: request.requestId, intent, create_payee_account: relay.createPayeeAccount };
    let plan: SolanaPlan;
    try {
      plan = await this.#callRelay(relay, "/v1/preflight", body, signal);
    } catch (error) {
      return this.findStoredTransaction(request.requestId, error, signal);
    }
    request.limitLifetime?.(PREFLIGHT_LIFETIME_MS);
    const renewal = { ...body, renews_hold: true };
    request.setHoldRenewal?.(
      (renewalSignal) => this.#callRelay(relay, "/v1/preflight", renewal, renewalSignal),
      () => this.#keepFundsHeld(relay, request.requestId, body),
    );
    if (this.wallet.chain === "base") {
      return createAuthorizationBuilder()(request);
    }
    limitBlockhashAge(request, plan.slot_duration_ms);
    const { createTransferBuilder } = await import("./solanatransfer.js"); // Its dependencies are optional.
    return createTransferBuilder({
      getBlockhash: () => plan.blockhash,
      feePayer: plan.fee_payer,
      computeUnitLimit: plan.compute_unit_limit,
      computeUnitPrice: BigInt(plan.compute_unit_price ?? 0),
      createPayeeAccount: relay.createPayeeAccount && plan.create_payee_account,
      walletPaysRent: true,
    })(request);
  }

  #keepFundsHeld(relay: Relay, requestId: string, body: object): void {
    const { wallet } = this;
    void keepFundsHeld(`${relay.url} ${wallet.address} ${requestId}`, {
      renewHold: (signal) => this.#callRelay(relay, "/v1/holds", body, signal),
      getPayment: (signal) => wallet.getPayment(requestId, { signal }),
      sealDeadline: performance.now() + PREFLIGHT_LIFETIME_MS + SEAL_MARGIN_MS,
      lifetimeMs: wallet.chain === "solana" ? MAX_BLOCKHASH_LIFETIME_MS : 1000 * DEFAULT_VALIDITY_SECONDS,
    });
  }

  async deliverPayment(payment: SignedPayment, relay: Relay, signal?: AbortSignal): Promise<SettledPayment> {
    // The relay needs no description.
    const body = {
      payment: { ...payment, intent: { ...payment.intent, description: undefined }, withdrawal: undefined },
      honors_retry_after: true,
    };
    const context = `payment "${payment.request_id}" is signed, and its settlement is unknown: `;
    const throwUnknown = (error: unknown): never => {
      throw new OutcomeUnknownError(error, context + getErrorMessage(error));
    };
    for (let isAccepted = false; ; isAccepted = true) {
      const state = await this.#callRelay<Settlement>(relay, "/v1/deliveries", body, signal).catch((error: unknown) => {
        if (!isAccepted) {
          // The relay may not have the payment, and then has only its preflight's hold.
          const { request_id: requestId, intent } = body.payment;
          this.#keepFundsHeld(relay, requestId, { request_id: requestId, intent });
        }
        return throwUnknown(error);
      });
      switch (state.outcome) {
        case "open": {
          const delayMs = 1000 * (state.retry_after_seconds ?? 0);
          await runWithChildSignal((child) => sleep(delayMs, undefined, { signal: child }), signal).catch(
            (error: unknown) => throwUnknown(signal?.reason ?? error),
          );
          break;
        }
        case "settled":
          return { payment, transactionId: state.transaction_id ?? "" };
        case "expired":
        case "reverted":
        case "replaced":
          await this.#checkSingleSignature(payment, signal).catch(throwUnknown);
          throw new UnsettledError(payment, state.outcome, state.transaction_id, state.detail);
        default:
          throw new OutcomeUnknownError(state, `${context}${state.detail}`);
      }
    }
  }

  /** The relay checks one transaction, and only the cluster's lists say whether a recovery may have dropped another. */
  async #checkSingleSignature(payment: SignedPayment, signal?: AbortSignal): Promise<void> {
    const filter = { wallet: this.wallet.id, requestId: payment.request_id, status: "signed" } as const;
    const { items } = await this.client.listPayments(this.wallet.business, filter).getPage({ signal });
    if (!items.some((listed) => listed.signature === payment.signature && listed.may_have_other_signature !== true)) {
      throw new Error("this transaction paid nothing, but a log that a recovery dropped may have signed another");
    }
  }

  /** Lets a retry pass a failed preflight, which the payment's own effect on the balance can cause. */
  async findStoredTransaction(requestId: string, preflightError: unknown, signal?: AbortSignal): Promise<Uint8Array> {
    const stored = await this.wallet.getPayment(requestId, { signal }).catch((error: unknown) => {
      throw isProblem(error, "not_found") ? preflightError : wrapErrorAfterEffect(error);
    });
    if (stored.status === "pending_approval" || stored.status === "approved") {
      throw preflightError;
    }
    if (stored.reason !== undefined) {
      throw new (stored.status === "refused" ? RefusedError : FailedError)(stored, stored.reason);
    }
    return Buffer.from(stored.transaction ?? "", "base64");
  }

  async #callRelay<T>(relay: Relay, path: string, fields: object, signal?: AbortSignal): Promise<T> {
    const { business, id, address } = this.wallet;
    const post = (): Promise<T> => {
      const body = { wallet: { business, id, address, address_proof: this.proof }, ...fields };
      return postToRelay(relay.url + path, body, this.timeoutMs, signal);
    };
    return post().catch(async (error: unknown) => {
      if (!(error instanceof RelayError && error.code === "forbidden")) {
        throw error;
      }
      // The operators may have replaced the keys that signed the proof.
      this.proof = (await this.client.getWallet(business, id, { signal })).address_proof;
      return post();
    });
  }
}
