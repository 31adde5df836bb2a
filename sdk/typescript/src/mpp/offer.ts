// Validates an MPP seller's challenges without calling the cluster.

import { Challenge } from "mppx";
import { challengeHash } from "mppx/evm";

import { parseBaseAddress } from "../address.js";
import { formatAmount, parseAmount } from "../amount.js";
import { DEFAULT_VALIDITY_SECONDS, encodeAuthorization } from "../authorization.js";
import { formatValue, getErrorMessage, NoPayableOfferError } from "../errors.js";
import type { Purchase } from "../purchase.js";
import { collectOffers, DEFAULT_MAX_AMOUNT, type PaymentDemand, type Terms } from "../seller.js";
import type { Amount, Intent } from "../types.js";
import { checkPayeeChain, normalizeIntent } from "../validation.js";
import type { TransactionBuilder, Wallet } from "../wallet.js";
import type { ChallengeStore } from "./store.js";

/** The time that a payment needs to be signed, sent and settled. */
const MIN_CHALLENGE_SECONDS = 6;

export interface MppPurchase extends Purchase {
  /** The highest price to accept from the seller. The default is $1. */
  maxAmount?: Amount;
  /** Every retry of the purchase needs the same store. */
  challengeStore: ChallengeStore;
}

type Offer = Terms & { intent: Intent };

/** Returns the valid offers, cheapest first, and throws NoPayableOfferError if there is none. */
export function parseOffers(wallet: Wallet, purchase: MppPurchase, demand: PaymentDemand): [Offer, ...Offer[]] {
  let challenges: Challenge.Challenge[];
  try {
    challenges = Challenge.fromResponseList(demand.response);
  } catch (error) {
    throw new NoPayableOfferError([
      `the response with HTTP status 402 has no valid MPP challenge: ${getErrorMessage(error)}`,
    ]);
  }
  return collectOffers(challenges, (challenge) => {
    const intent = parseIntent(wallet, purchase, challenge);
    checkCredentialHeader(challenge, demand);
    getRemainingSeconds(challenge, Date.now());
    return { intent, build: createBuilder(challenge, purchase.challengeStore) };
  });
}

function parseIntent(
  { baseToken }: Wallet,
  { maxAmount = DEFAULT_MAX_AMOUNT, description }: MppPurchase,
  { method, intent, request }: Challenge.Challenge,
): Intent {
  const { amount, currency, recipient } = request;
  const { chainId, credentialTypes, splits } = (request.methodDetails ?? {}) as Record<string, unknown>;
  if (method !== "evm" || intent !== "charge") {
    throw new TypeError(
      `the seller's method and intent are ${formatValue(`${method}/${intent}`)}, expected "evm/charge"`,
    );
  }
  if (chainId !== baseToken.chainId || String(currency).toLowerCase() !== baseToken.verifyingContract.toLowerCase()) {
    throw new TypeError(
      `the seller asks for currency ${formatValue(currency)} on chain ${formatValue(chainId)}, expected USDC on chain ${baseToken.chainId}`,
    );
  }
  if (!Array.isArray(credentialTypes) || !credentialTypes.includes("authorization")) {
    throw new TypeError(
      `the seller's credentialTypes are ${formatValue(credentialTypes)}, expected "authorization" among them`,
    );
  }
  if (Object.keys(splits ?? []).length > 0) {
    throw new TypeError("the seller asks for splits, and an authorization has one payee");
  }
  if (typeof amount !== "string" || !/^[1-9][0-9]{0,19}$/.test(amount)) {
    throw new TypeError(
      `the seller's amount ${formatValue(amount)} must be a positive decimal integer of micro-dollars`,
    );
  }
  const price = formatAmount(BigInt(amount));
  if (BigInt(amount) > parseAmount(maxAmount)) {
    throw new RangeError(`the seller's price ${price} exceeds maxAmount ${maxAmount} (raise it to accept)`);
  }
  const payee = String(recipient).toLowerCase();
  checkPayeeChain(payee, "base");
  return normalizeIntent({ asset: "USDC", payee, amount: price, description });
}

/** Throws if the credential would not reach the seller, or would replace the caller's own header. */
function checkCredentialHeader(challenge: Challenge.Challenge, { request, response }: PaymentDemand): void {
  if (challenge.header !== undefined) {
    return;
  }
  if (request.headers.has("Authorization")) {
    throw new TypeError("the seller expects the payment in the header Authorization, which the request already has");
  }
  if (new URL(response.url).origin !== new URL(request.url).origin) {
    throw new TypeError(
      `a redirect to another origin drops the header Authorization: request ${formatValue(response.url)} directly`,
    );
  }
}

/** Throws if the challenge expires too soon after `now`, which is in Unix milliseconds. */
function getRemainingSeconds({ expires }: Challenge.Challenge, now: number): number {
  const seconds = expires === undefined ? Infinity : Math.floor((Date.parse(expires) - now) / 1000);
  if (!(seconds >= MIN_CHALLENGE_SECONDS)) {
    throw new RangeError(
      `the seller's challenge expires at ${formatValue(expires)}, in less than ${MIN_CHALLENGE_SECONDS} seconds`,
    );
  }
  return seconds;
}

/** The builder stores the challenge before it returns, so no signature exists without it. */
function createBuilder(challenge: Challenge.Challenge, store: ChallengeStore): TransactionBuilder {
  const [nonce, serialized] = [challengeHash(challenge), Challenge.serialize(challenge)];
  return async ({ wallet, intent, clusterTime = Date.now(), maxValiditySeconds = Infinity }) => {
    const seconds = Math.min(getRemainingSeconds(challenge, clusterTime), maxValiditySeconds, DEFAULT_VALIDITY_SECONDS);
    await store.set(nonce, serialized);
    return encodeAuthorization(wallet.baseToken, {
      from: parseBaseAddress(wallet.address),
      to: parseBaseAddress(intent.payee),
      value: parseAmount(intent.amount).toString(),
      validAfter: "0",
      validBefore: String(Math.floor(clusterTime / 1000) + seconds),
      nonce,
    });
  };
}
