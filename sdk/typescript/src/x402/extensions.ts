import { createHash } from "node:crypto";

import type { PaymentRequired } from "@x402/core/types";

import { formatValue, NoPayableOfferError } from "../errors.js";
import type { SignedPayment } from "../types.js";

type Extensions = PaymentRequired["extensions"];

const PAYMENT_IDENTIFIER = "payment-identifier";

/** Throws if the seller would reject a payment for lack of an extension that {@link buildExtensions} does not supply. */
export function checkRequiredExtensions(declared: Extensions): void {
  for (const [name, declaration] of Object.entries(declared ?? {})) {
    if (
      name !== PAYMENT_IDENTIFIER &&
      (declaration as { info?: { required?: unknown } } | null)?.info?.required === true
    ) {
      throw new NoPayableOfferError([
        `the seller requires the extension ${formatValue(name)}: register it and the scheme with your own x402Client`,
      ]);
    }
  }
}

/**
 * Returns the buyer's fields of the `declared` extensions, which the x402 client merges with the seller's. The payment
 * identifier derives from the signature, so every retry has the same one, and nobody can predict it and use it first.
 */
export function buildExtensions(declared: Extensions, payment: SignedPayment): Extensions {
  if (!declared?.[PAYMENT_IDENTIFIER]) {
    return undefined;
  }
  const hash = createHash("sha256").update(`cuvane-payment-identifier-v1\n${payment.request_id}\n${payment.signature}`);
  return { [PAYMENT_IDENTIFIER]: { info: { id: `pay_${hash.digest("hex").slice(0, 32)}` } } };
}
