import type { SchemeNetworkClient } from "@x402/core/types";
import { x402Client, x402HTTPClient } from "@x402/fetch";

import { runPurchase, type PaymentProtocol, type PurchaseEffect } from "../seller.js";
import { checkRequiredExtensions } from "./extensions.js";
import { describeRejection, readPaymentRequired } from "./response.js";
import type { PurchaseScheme } from "./scheme.js";

export type { X402Purchase } from "./offer.js";
export type { PurchaseScheme } from "./scheme.js";

const PAYMENT_HEADERS = ["Payment-Signature", "X-Payment"];

/**
 * Fetches a resource, and pays the cheapest payable offer through `scheme` if the seller asks. It
 * accepts no price above the purchase's `maxAmount`, or above $1 if that is absent. The signal of the
 * request and that of the purchase each end every wait.
 *
 * An offer may require no extension but `payment-identifier`. On Base it must use EIP-3009, and on Solana it needs a
 * `feePayer` other than the wallet. It is not payable if the scheme's `rpcUrl`, which is optional on Base, shows too
 * low a balance within 1.5 s. A process's concurrent calls share that balance.
 *
 * After a redirect, the payment goes to the URL that answered 402, and to no other origin. Nothing is paid after a 301
 * or 302 that turns a POST into a GET. A seller's failure is also an OutcomeUnknownError if the cluster cannot be asked
 * about earlier calls, as after an abort.
 *
 * The reference `wrapFetchWithPayment` turns every error of a scheme into a plain Error, which hides an
 * unknown outcome. This function throws the SDK's own errors. Once the seller may hold the payment, a
 * network error or a status of 400 or more is an OutcomeUnknownError, whose `cause` is that error or the Response.
 * If the seller rejects a payment that has expired, a retry cannot help, and the error is an UnusablePaymentError.
 */
export function fetchPurchase(
  scheme: PurchaseScheme,
  input: string | URL | Request,
  init?: RequestInit,
): Promise<Response> {
  const protocol: PaymentProtocol = {
    wallet: scheme.wallet,
    purchase: scheme.purchase,
    reservedHeaders: PAYMENT_HEADERS,
    createHeaders: async ({ response, signal, effect }) => {
      const client = createReferenceClient(scheme, signal, effect);
      const required = await readPaymentRequired(client, response, signal);
      checkRequiredExtensions(required.extensions);
      const accepts = [await scheme.selectOffer(required, { signal })];
      return client.encodePaymentSignatureHeader(await client.createPaymentPayload({ ...required, accepts }));
    },
    describeRejection: (response, signal) => describeRejection(new x402HTTPClient(new x402Client()), response, signal),
    findExpiredPayment: (options) => scheme.findExpiredPayment(options),
  };
  return runPurchase(protocol, input, init);
}

function createReferenceClient(scheme: PurchaseScheme, signal: AbortSignal, effect: PurchaseEffect): x402HTTPClient {
  const boundScheme: SchemeNetworkClient = {
    ...scheme,
    createPaymentPayload: async (x402Version, requirements, context) => {
      const payload = await scheme.createPaymentPayload(x402Version, requirements, {
        ...context,
        signal,
        waitsForApproval: false,
      });
      effect.isSigned = true;
      return payload;
    },
  };
  return new x402HTTPClient(
    new x402Client()
      .register(scheme.network, boundScheme)
      .registerV1(scheme.networkV1, boundScheme)
      .setSpendControls({ maxAmountPerPayment: false }), // selectOffer has applied maxAmount or the reference limit.
  );
}
