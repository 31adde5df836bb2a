// The `charge` intent of the Machine Payments Protocol.

import { Challenge, Credential, PaymentRequest } from "mppx";

import { parseAmount } from "../amount.js";
import {
  formatValue,
  NoPayableOfferError,
  PendingApprovalError,
  UnusablePaymentError,
  withUnknownOutcome,
} from "../errors.js";
import {
  DEFAULT_MAX_AMOUNT,
  findPayableOffer,
  MAX_OFFER_COUNT,
  ReusedOfferError,
  runPurchase,
  type PaymentDemand,
  type PaymentProtocol,
} from "../seller.js";
import { readJsonBody } from "../sellerbody.js";
import type { OpenPayment, SignedPayment } from "../types.js";
import { parseOffers, type Charge, type Offer } from "./offer.js";

export type { Charge, MppPurchase } from "./offer.js";

/**
 * Fetches a resource, and pays the cheapest payable MPP challenge through `charge` if the seller asks.
 * A retry sends the same payment. Its waits and errors are those of `fetchPurchase` in `cuvane/x402`.
 */
export async function fetchMppPurchase(
  charge: Charge,
  input: string | URL | Request,
  init?: RequestInit,
): Promise<Response> {
  parseAmount(charge.purchase.maxAmount ?? DEFAULT_MAX_AMOUNT); // Throws if it is invalid.
  return runPurchase(createProtocol(charge), input, init);
}

function createProtocol(charge: Charge): PaymentProtocol {
  const { wallet, purchase } = charge;
  let credential: Credential.Credential;
  return {
    wallet,
    purchase,
    reservedHeaders: ["Payment-Authorization"],
    createHeaders: async (demand) => {
      const [offer, payment] = await payCheapestOffer(charge, demand);
      if (payment.status !== "signed") {
        throw new PendingApprovalError(payment);
      }
      demand.effect.isSigned = true;
      const mismatch = offer.findMismatch?.(payment.transaction);
      if (mismatch !== undefined) {
        throw new UnusablePaymentError(payment, mismatch);
      }
      credential = await offer.createCredential(payment);
      return { [Challenge.credentialHeader(credential.challenge)]: Credential.serialize(credential) };
    },
    describeRejection,
    findOtherEncoding: (rejection) => (/malformed/i.test(rejection) ? encodeWithOpaqueObject(credential) : undefined),
    findExpiredPayment: async ({ signal }) => {
      const payment = (await wallet.getPayment(purchase.purchaseId, { signal })) as SignedPayment;
      const expiry = await charge.findExpiry(payment, signal);
      return expiry === undefined ? undefined : { payment, expiry };
    },
  };
}

/** A builder throws NoPayableOfferError if its offer's transaction could not execute. The next offer is then tried. */
async function payCheapestOffer(charge: Charge, demand: PaymentDemand): Promise<[Offer, SignedPayment | OpenPayment]> {
  const [{ wallet, purchase }, { signal }] = [charge, demand];
  await demand.response.body?.cancel();
  let offers = parseOffers(charge, demand).slice(0, MAX_OFFER_COUNT);
  const findOffer = (): Promise<Offer | undefined> =>
    withUnknownOutcome(findPayableOffer(wallet, purchase.purchaseId, offers, signal));
  const reasons: string[] = [];
  // If the policy allows no offer, the cluster's answer to the cheapest one gives the reason.
  let offer = (offers.length > 1 ? await findOffer() : undefined) ?? offers[0];
  while (offer !== undefined) {
    try {
      return [offer, await wallet.startPayment(purchase.purchaseId, offer.intent, offer.build, { signal })];
    } catch (error) {
      if (!(error instanceof NoPayableOfferError) || error instanceof ReusedOfferError) {
        throw error;
      }
      reasons.push(...error.reasons);
    }
    offers = offers.filter((other) => other !== offer);
    offer = await findOffer();
  }
  throw new NoPayableOfferError(reasons);
}

/** Sellers on mppx 0.5, such as `@solana/mpp`, accept a challenge's `opaque` only as an object. */
function encodeWithOpaqueObject({ challenge, ...fields }: Credential.Credential): Record<string, string> | undefined {
  try {
    const opaque = PaymentRequest.deserialize(challenge.opaque ?? "") as unknown as string;
    return {
      [Challenge.credentialHeader(challenge)]: Credential.serialize({ ...fields, challenge: { ...challenge, opaque } }),
    };
  } catch {
    return undefined; // The challenge has no `opaque` that encodes JSON.
  }
}

/** Includes the `detail` of the seller's problem document, if any. */
async function describeRejection(response: Response): Promise<string> {
  const problem = response.status === 402 ? await readJsonBody(response).catch(() => undefined) : undefined;
  const { detail } = (problem ?? {}) as { detail?: unknown };
  return `the seller answered the payment with HTTP status ${response.status}${detail ? ` and reason ${formatValue(detail)}` : ""}`;
}
