import { wrapFetchWithPayment, x402Client } from "@x402/fetch";

import { OutcomeUnknownError } from "../errors.js";
import type { PurchaseScheme } from "./scheme.js";

export type { PurchaseScheme, X402Purchase } from "./scheme.js";

/**
 * Fetches a resource with the stock x402 client, and pays through `scheme` if the seller asks.
 *
 * The stock `wrapFetchWithPayment` turns every error of a scheme into a plain Error, which hides an
 * unknown outcome. This function throws the SDK's own errors. Once the seller may hold the payment, a
 * network error or any status but 2xx is an OutcomeUnknownError, whose `cause` is that error or the Response.
 */
export async function fetchPurchase(
  scheme: PurchaseScheme,
  input: string | URL | Request,
  init?: RequestInit,
): Promise<Response> {
  const creation: { isSigned?: true; error?: Error } = {};
  const client = new x402Client()
    .register(scheme.network, scheme)
    .setSpendControls({ maxAmountPerPayment: false }) // maxAmount and the wallet's policy replace the stock limit of $1.
    .onAfterPaymentCreation(() => {
      creation.isSigned = true;
      return Promise.resolve();
    })
    .onPaymentCreationFailure(({ error }) => {
      creation.error = error;
      return Promise.resolve();
    });
  let response: Response;
  try {
    response = await wrapFetchWithPayment(fetch, client)(input, init);
  } catch (error) {
    throw creation.isSigned ? new OutcomeUnknownError(error) : (creation.error ?? error);
  }
  if (creation.isSigned && !response.ok) {
    throw new OutcomeUnknownError(response, `the seller answered the payment with HTTP status ${response.status}`);
  }
  return response;
}
