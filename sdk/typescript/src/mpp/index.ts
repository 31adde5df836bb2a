// The `charge` intent of the Machine Payments Protocol.

import { Challenge, Credential } from "mppx";

import { parseAmount } from "../amount.js";
import { formatValue, PendingApprovalError, UnusablePaymentError, withUnknownOutcome } from "../errors.js";
import {
  DEFAULT_MAX_AMOUNT,
  findPayableOffer,
  readJsonBody,
  runPurchase,
  type PaymentDemand,
  type PaymentProtocol,
} from "../seller.js";
import type { SignedPayment } from "../types.js";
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
  let payment: SignedPayment;
  return {
    wallet,
    purchase,
    reservedHeaders: ["Payment-Authorization"],
    createHeaders: async (demand) => {
      const offer = await selectOffer(charge, demand);
      const result = await wallet.startPayment(purchase.purchaseId, offer.intent, offer.build, {
        signal: demand.signal,
      });
      if (result.status !== "signed") {
        throw new PendingApprovalError(result);
      }
      payment = result;
      demand.effect.isSigned = true;
      return encodeCredential(offer, payment);
    },
    describeRejection,
    findExpiredPayment: async ({ signal }) => {
      const expiry = await charge.findExpiry(payment, signal);
      return expiry === undefined ? undefined : { payment, expiry };
    },
  };
}

/** If no offer is payable, it returns the cheapest, so that the cluster's answer gives the reason. */
async function selectOffer(charge: Charge, demand: PaymentDemand): Promise<Offer> {
  const { wallet, purchase } = charge;
  await demand.response.body?.cancel();
  const offers = parseOffers(charge, demand);
  if (offers.length === 1) {
    return offers[0];
  }
  return (await withUnknownOutcome(findPayableOffer(wallet, purchase.purchaseId, offers, demand.signal))) ?? offers[0];
}

async function encodeCredential(offer: Offer, payment: SignedPayment): Promise<Record<string, string>> {
  const mismatch = offer.findMismatch?.(payment.transaction);
  if (mismatch !== undefined) {
    throw new UnusablePaymentError(payment, mismatch);
  }
  const credential = await offer.createCredential(payment);
  return { [Challenge.credentialHeader(credential.challenge)]: Credential.serialize(credential) };
}

/** Includes the `detail` of the seller's problem document, if any. */
async function describeRejection(response: Response): Promise<string> {
  const problem = response.status === 402 ? await readJsonBody(response.clone()).catch(() => undefined) : undefined;
  const { detail } = (problem ?? {}) as { detail?: unknown };
  return `the seller answered the payment with HTTP status ${response.status}${detail ? ` and reason ${formatValue(detail)}` : ""}`;
}
