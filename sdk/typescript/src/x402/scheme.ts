import type {
  Network,
  PaymentPayloadContext,
  PaymentPayloadResult,
  PaymentRequired,
  PaymentRequirements,
  SchemeNetworkClient,
} from "@x402/core/types";

import { runWithSignals } from "../abort.js";
import { parseAmount, USDC_DECIMALS } from "../amount.js";
import type { CallOptions } from "../connection.js";
import { PendingApprovalError, UnusablePaymentError, withUnknownOutcome } from "../errors.js";
import { DEFAULT_MAX_AMOUNT, findPayableOffer } from "../seller.js";
import type { SignedPayment } from "../types.js";
import type { Wallet } from "../wallet.js";
import { buildExtensions } from "./extensions.js";
import { parseOffers, type ChainAdapter, type Offer, type X402Purchase } from "./offer.js";

export interface PayloadOptions extends PaymentPayloadContext, CallOptions {
  /** If false, a payment that needs approval throws PendingApprovalError. The default is true. */
  waitsForApproval?: boolean;
}

/** The x402 `exact` scheme for one purchase. Register it with an `x402Client` under `network`. */
export interface PurchaseScheme extends SchemeNetworkClient {
  readonly network: Network;
  /** The argument of `x402Client.registerV1`. */
  readonly networkV1: string;
  readonly wallet: Wallet;
  readonly purchase: X402Purchase;
  /**
   * Returns the offer that the purchase's stored payment is for, or else the cheapest that the wallet
   * can pay. Without `maxAmount`, it accepts no price above $1.
   */
  selectOffer(required: PaymentRequired, options?: CallOptions): Promise<PaymentRequirements>;
  createPaymentPayload(
    x402Version: number,
    requirements: PaymentRequirements,
    options?: PayloadOptions,
  ): Promise<PaymentPayloadResult>;
  /** Returns the purchase's signed payment and a description of its expiry, if it has expired. */
  findExpiredPayment(options?: CallOptions): Promise<{ payment: SignedPayment; expiry: string } | undefined>;
}

export function createScheme(wallet: Wallet, settings: X402Purchase, adapter: ChainAdapter): PurchaseScheme {
  const purchase = { ...settings };
  const { purchaseId, maxAmount = DEFAULT_MAX_AMOUNT } = purchase;
  parseAmount(maxAmount); // Throws if it is invalid.
  return {
    scheme: "exact",
    network: adapter.network,
    networkV1: adapter.networkV1,
    wallet,
    purchase,
    findDefaultAsset: (asset) =>
      adapter.isUsdc(asset) ? { asset, decimals: USDC_DECIMALS, symbol: "USDC" } : undefined,
    selectOffer: async (required, options) => {
      const offers = parseOffers(adapter, { ...purchase, maxAmount }, required);
      const payable =
        offers.length > 1
          ? await withUnknownOutcome(
              runWithSignals([purchase.signal, options?.signal], (signal) =>
                findPayableOffer(wallet, purchaseId, offers, signal),
              ),
            )
          : undefined;
      // If no offer is payable, the cluster's answer to the cheapest one gives the reason.
      return (payable ?? offers[0]).requirements;
    },
    createPaymentPayload: async (x402Version, requirements, options) => {
      const [offer] = parseOffers(adapter, purchase, { x402Version, accepts: [requirements] });
      const result = await payOffer(wallet, purchase, adapter, offer, options);
      const { scheme, network } = requirements;
      return { x402Version, ...(x402Version === 1 && { scheme, network }), ...result };
    },
    findExpiredPayment: (options) =>
      runWithSignals([purchase.signal, options?.signal], async (signal) => {
        const stored = await wallet.getPayment(purchaseId, { signal });
        if (stored.status !== "signed") {
          return undefined;
        }
        const payment = stored as SignedPayment;
        const expiry = await adapter.findExpiry(payment, signal);
        return expiry === undefined ? undefined : { payment, expiry };
      }),
  };
}

/**
 * Returns the payload of the purchase's one payment, unless it does not meet `offer`. An expired payment is
 * returned too, because a seller that has already settled it may still deliver.
 */
async function payOffer(
  wallet: Wallet,
  purchase: X402Purchase,
  adapter: ChainAdapter,
  offer: Offer,
  { signal: callSignal, waitsForApproval = true, extensions }: PayloadOptions = {},
): Promise<Omit<PaymentPayloadResult, "x402Version">> {
  const payment = await runWithSignals([purchase.signal, callSignal], (signal) =>
    waitsForApproval
      ? wallet.pay(purchase.purchaseId, offer.intent, offer.build, { signal })
      : wallet.startPayment(purchase.purchaseId, offer.intent, offer.build, { signal }),
  );
  if (payment.status !== "signed") {
    throw new PendingApprovalError(payment);
  }
  const payload = await withUnknownOutcome(encodeSignedPayment(adapter, offer, payment));
  return { payload, extensions: buildExtensions(extensions, payment) };
}

async function encodeSignedPayment(
  adapter: ChainAdapter,
  offer: Offer,
  payment: SignedPayment,
): Promise<Record<string, unknown>> {
  const mismatch = offer.findMismatch?.(payment.transaction);
  if (mismatch !== undefined) {
    throw new UnusablePaymentError(payment, mismatch);
  }
  return adapter.encodePayload(payment);
}
