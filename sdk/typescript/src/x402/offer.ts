// Validates a seller's offers without calling the cluster.

import type { Network, PaymentRequired, PaymentRequirements } from "@x402/core/types";

import { formatAmount, parseAmount } from "../amount.js";
import { formatValue, NoPayableOfferError } from "../errors.js";
import { checkSinglePayee } from "../offerterms.js";
import type { Purchase } from "../purchase.js";
import { collectOffers, type Terms } from "../seller.js";
import type { Amount, Chain, Intent, SignedPayment } from "../types.js";
import { checkPayeeChain, normalizeIntent } from "../validation.js";

/** The values of `extra.paymentFlow` that the reference client accepts, with the default first. */
const PAYMENT_FLOWS: unknown[] = ["authorization", "upfront", "escrow"];

export interface X402Purchase extends Purchase {
  /**
   * The highest price to accept from the seller. If it is absent, the x402 client's own limit applies,
   * which is $1 in `fetchPurchase`. The wallet's policy applies in any case.
   */
  maxAmount?: Amount;
}

/** What a chain adds to the scheme. */
export interface ChainAdapter {
  chain: Chain;
  network: Network;
  /** The name of `network` in x402 version 1. */
  networkV1: string;
  isUsdc: (asset: string) => boolean;
  /** Takes an offer in the form of version 2, and throws if the wallet cannot meet its terms. */
  parseTerms: (requirements: PaymentRequirements, x402Version: 1 | 2) => Terms;
  encodePayload: (payment: SignedPayment) => Record<string, unknown> | Promise<Record<string, unknown>>;
  /** Describes the expiry of a payment that has expired. */
  findExpiry: (payment: SignedPayment, signal: AbortSignal) => Promise<string | undefined>;
}

/** An offer that the wallet can pay if its policy allows `intent`. */
export interface Offer extends Terms {
  /** The offer as the seller sent it. */
  requirements: PaymentRequirements;
  intent: Intent;
}

/** Returns the valid offers, cheapest first, and throws NoPayableOfferError if there is none. */
export function parseOffers(
  adapter: ChainAdapter,
  purchase: X402Purchase,
  { x402Version, accepts }: Pick<PaymentRequired, "x402Version" | "accepts">,
): [Offer, ...Offer[]] {
  if (x402Version !== 1 && x402Version !== 2) {
    throw new NoPayableOfferError([`x402Version is ${formatValue(x402Version)}, expected 1 or 2`]);
  }
  if (!Array.isArray(accepts) || accepts.length === 0) {
    throw new NoPayableOfferError(["the seller's accepts must be an array of at least one offer"]);
  }
  const parse = (requirements: PaymentRequirements): Offer => parseOffer(adapter, purchase, x402Version, requirements);
  return collectOffers(accepts, parse, ({ requirements }) => getFlowIndex(requirements));
}

function getFlowIndex({ extra }: Partial<PaymentRequirements>): number {
  return PAYMENT_FLOWS.indexOf(extra?.paymentFlow ?? PAYMENT_FLOWS[0]);
}

function parseOffer(
  adapter: ChainAdapter,
  { maxAmount, description }: X402Purchase,
  x402Version: 1 | 2,
  requirements: PaymentRequirements & { maxAmountRequired?: unknown },
): Offer {
  const { scheme, network, asset, payTo } = requirements;
  const extra = { ...requirements.extra };
  const [expectedNetwork, price] =
    x402Version === 1 ? [adapter.networkV1, requirements.maxAmountRequired] : [adapter.network, requirements.amount];
  if (scheme !== "exact") {
    throw new TypeError(`the seller's scheme is ${formatValue(scheme)}, expected "exact"`);
  }
  if (network !== expectedNetwork || typeof asset !== "string" || !adapter.isUsdc(asset)) {
    throw new TypeError(
      `the seller asks for asset ${formatValue(asset)} on ${formatValue(network)}, expected USDC on ${expectedNetwork}`,
    );
  }
  if (getFlowIndex(requirements) < 0) {
    throw new TypeError(
      `the seller's extra.paymentFlow is ${formatValue(extra.paymentFlow)}, expected one of ${formatValue(PAYMENT_FLOWS)}`,
    );
  }
  checkSinglePayee(extra.splits);
  const amount = Number.isSafeInteger(price) ? String(price) : price;
  if (typeof amount !== "string" || !/^[0-9]{1,20}$/.test(amount)) {
    throw new TypeError(`the seller's amount ${formatValue(amount)} must be a decimal integer of micro-dollars`);
  }
  // x402 clients and facilitators ignore the EIP-55 checksum of payTo.
  const payee = /^0x/.test(payTo) ? payTo.toLowerCase() : payTo;
  const intent = normalizeIntent({ asset: "USDC", payee, amount: formatAmount(BigInt(amount)), description });
  checkPayeeChain(intent.payee, adapter.chain);
  const timeout: unknown = requirements.maxTimeoutSeconds;
  const maxTimeoutSeconds = typeof timeout === "string" ? Number(timeout) : requirements.maxTimeoutSeconds;
  const terms = adapter.parseTerms(
    { ...requirements, network: adapter.network, amount, maxTimeoutSeconds, extra },
    x402Version,
  );
  if (maxAmount !== undefined && BigInt(amount) > parseAmount(maxAmount)) {
    throw new RangeError(`the seller's price ${intent.amount} exceeds maxAmount ${maxAmount} (raise it to accept)`);
  }
  return { ...terms, requirements, intent };
}
