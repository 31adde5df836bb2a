// Validates an MPP seller's challenges without calling the cluster.

import { Challenge, type Credential } from "mppx";

import { formatAmount, parseAmount } from "../amount.js";
import { formatValue, getErrorMessage, NoPayableOfferError } from "../errors.js";
import { checkSinglePayee } from "../offerterms.js";
import type { Purchase } from "../purchase.js";
import { collectOffers, DEFAULT_MAX_AMOUNT, type PaymentDemand, type Terms } from "../seller.js";
import type { Amount, Intent, SignedPayment } from "../types.js";
import { checkPayeeChain, normalizeIntent } from "../validation.js";
import type { Wallet } from "../wallet.js";

/** The time that a payment needs to be signed, sent and settled. */
const MIN_CHALLENGE_SECONDS = 6;

export interface MppPurchase extends Purchase {
  /** The highest price to accept from the seller. The default is $1. */
  maxAmount?: Amount;
}

interface ChargeTerms extends Terms {
  createCredential: (payment: SignedPayment) => Promise<Credential.Credential>;
}

/** One purchase with one of MPP's methods. */
export interface Charge {
  wallet: Wallet;
  purchase: MppPurchase;
  method: string;
  /** Throws if the wallet cannot meet the terms of a challenge for `method`. */
  parseTerms: (challenge: Challenge.Challenge, signal: AbortSignal) => ChargeTerms;
  /** Describes the expiry of a payment that has expired. */
  findExpiry: (payment: SignedPayment, signal?: AbortSignal) => Promise<string | undefined>;
}

export type Offer = ChargeTerms & { intent: Intent };

/** Returns the valid offers, cheapest first, and throws NoPayableOfferError if there is none. */
export function parseOffers(charge: Charge, demand: PaymentDemand): [Offer, ...Offer[]] {
  let challenges: Challenge.Challenge[];
  try {
    challenges = Challenge.fromResponseList(demand.response);
  } catch (error) {
    throw new NoPayableOfferError([
      `the response with HTTP status 402 has no valid MPP challenge: ${getErrorMessage(error)}`,
    ]);
  }
  return collectOffers(challenges, (challenge) => {
    const intent = parseIntent(charge, challenge);
    checkCredentialHeader(challenge, demand);
    getRemainingSeconds(challenge, Date.now());
    return { intent, ...charge.parseTerms(challenge, demand.signal) };
  });
}

export function getMethodDetails({ request }: Challenge.Challenge): Record<string, unknown> {
  return (request.methodDetails ?? {}) as Record<string, unknown>;
}

function parseIntent({ wallet, purchase, method }: Charge, challenge: Challenge.Challenge): Intent {
  const { maxAmount = DEFAULT_MAX_AMOUNT, description } = purchase;
  const { amount, recipient } = challenge.request;
  const kind = `${challenge.method}/${challenge.intent}`;
  if (kind !== `${method}/charge`) {
    throw new TypeError(`the seller's method and intent are ${formatValue(kind)}, expected "${method}/charge"`);
  }
  checkSinglePayee(getMethodDetails(challenge).splits);
  if (typeof amount !== "string" || !/^[1-9][0-9]{0,19}$/.test(amount)) {
    throw new TypeError(
      `the seller's amount ${formatValue(amount)} must be a positive decimal integer of micro-dollars`,
    );
  }
  const price = formatAmount(BigInt(amount));
  if (BigInt(amount) > parseAmount(maxAmount)) {
    throw new RangeError(`the seller's price ${price} exceeds maxAmount ${maxAmount} (raise it to accept)`);
  }
  const payee = wallet.chain === "base" ? String(recipient).toLowerCase() : String(recipient);
  checkPayeeChain(payee, wallet.chain);
  return normalizeIntent({ asset: "USDC", payee, amount: price, description });
}

/** Throws if the credential would replace the caller's own header. */
function checkCredentialHeader(challenge: Challenge.Challenge, { request }: PaymentDemand): void {
  if (challenge.header === undefined && request.headers.has("Authorization")) {
    throw new TypeError("the seller expects the payment in the header Authorization, which the request already has");
  }
}

/** Throws if the challenge expires too soon after `now`, which is in Unix milliseconds. */
export function getRemainingSeconds({ expires }: Challenge.Challenge, now: number): number {
  const seconds = expires === undefined ? Infinity : Math.floor((Date.parse(expires) - now) / 1000);
  if (!(seconds >= MIN_CHALLENGE_SECONDS)) {
    throw new RangeError(
      `the seller's challenge expires at ${formatValue(expires)}, in less than ${MIN_CHALLENGE_SECONDS} seconds`,
    );
  }
  return seconds;
}
