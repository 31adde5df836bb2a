// The `charge` intent of the Machine Payments Protocol, with its `evm` method on Base.

import { Challenge, Credential } from "mppx";
import { toSource } from "mppx/evm";

import { parseAmount } from "../amount.js";
import { findAuthorizationExpiry, getSignedAuthorization } from "../authorization.js";
import { formatValue, PendingApprovalError, UnusablePaymentError, withUnknownOutcome } from "../errors.js";
import { checkPurchase } from "../purchase.js";
import {
  DEFAULT_MAX_AMOUNT,
  findPayableOffer,
  readJsonBody,
  runPurchase,
  type PaymentDemand,
  type PaymentProtocol,
} from "../seller.js";
import type { SignedPayment } from "../types.js";
import type { Wallet } from "../wallet.js";
import { parseOffers, type MppPurchase } from "./offer.js";

export type { MppPurchase } from "./offer.js";
export { createDirectoryStore, type ChallengeStore } from "./store.js";

/**
 * Fetches a resource, and pays the cheapest payable MPP challenge with an EIP-3009 authorization if the seller asks.
 * A retry sends the same credential. Its waits and errors are those of `fetchPurchase` in `cuvane/x402`.
 */
export async function fetchMppPurchase(
  wallet: Wallet,
  purchase: MppPurchase,
  input: string | URL | Request,
  init?: RequestInit,
): Promise<Response> {
  checkPurchase(wallet, "base", purchase);
  parseAmount(purchase.maxAmount ?? DEFAULT_MAX_AMOUNT); // Throws if it is invalid.
  return runPurchase(createProtocol(wallet, { ...purchase }), input, init);
}

function createProtocol(wallet: Wallet, purchase: MppPurchase): PaymentProtocol {
  let payment: SignedPayment;
  return {
    wallet,
    purchase,
    reservedHeaders: ["Payment-Authorization"],
    createHeaders: async (demand) => {
      payment = await signPayment(wallet, purchase, demand);
      demand.effect.isSigned = true;
      return encodeCredential(wallet, purchase, payment);
    },
    describeRejection,
    findExpiredPayment: () => {
      const expiry = findAuthorizationExpiry(payment);
      return Promise.resolve(expiry === undefined ? undefined : { payment, expiry });
    },
  };
}

async function signPayment(wallet: Wallet, purchase: MppPurchase, demand: PaymentDemand): Promise<SignedPayment> {
  const { response, signal } = demand;
  await response.body?.cancel();
  const offers = parseOffers(wallet, purchase, demand);
  const payable =
    offers.length > 1
      ? await withUnknownOutcome(findPayableOffer(wallet, purchase.purchaseId, offers, signal))
      : undefined;
  const { intent, build } = payable ?? offers[0];
  const payment = await wallet.startPayment(purchase.purchaseId, intent, build, { signal });
  if (payment.status !== "signed") {
    throw new PendingApprovalError(payment);
  }
  return payment;
}

async function encodeCredential(
  wallet: Wallet,
  { challengeStore }: MppPurchase,
  payment: SignedPayment,
): Promise<Record<string, string>> {
  const { authorization, signature } = getSignedAuthorization(payment);
  const serialized = await challengeStore.get(authorization.nonce);
  if (!serialized) {
    throw new UnusablePaymentError(
      payment,
      `challengeStore has no challenge for its nonce ${authorization.nonce}, so retry with the store of the first call`,
    );
  }
  const challenge = Challenge.deserialize(serialized);
  const payload = { type: "authorization", ...authorization, signature };
  const source = toSource({ address: authorization.from, chainId: wallet.baseToken.chainId });
  return { [Challenge.credentialHeader(challenge)]: Credential.serialize({ challenge, payload, source }) };
}

/** Includes the `detail` of the seller's problem document, if any. */
async function describeRejection(response: Response): Promise<string> {
  const problem = response.status === 402 ? await readJsonBody(response.clone()).catch(() => undefined) : undefined;
  const { detail } = (problem ?? {}) as { detail?: unknown };
  return `the seller answered the payment with HTTP status ${response.status}${detail ? ` and reason ${formatValue(detail)}` : ""}`;
}
