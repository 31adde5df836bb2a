// Reads a seller's responses.

import type { PaymentRequired } from "@x402/core/types";
import type { x402HTTPClient } from "@x402/fetch";

import { formatValue, getErrorMessage, NoPayableOfferError } from "../errors.js";
import { InterruptedBodyError, readJsonBody } from "../sellerbody.js";

const OFFER_HEADER = "Payment-Required";

/** Version 2 puts the offers in a header, and its body need not be JSON. Version 1 puts them in the body. */
export async function readPaymentRequired(
  client: x402HTTPClient,
  response: Response,
  signal: AbortSignal,
): Promise<PaymentRequired> {
  const hasHeader = Boolean(response.headers.get(OFFER_HEADER));
  try {
    if (hasHeader) {
      await response.body?.cancel().catch(() => undefined);
    }
    const body = hasHeader ? undefined : await readJsonBody(response);
    signal.throwIfAborted();
    const required = client.getPaymentRequiredResponse((name) => response.headers.get(name), body);
    JSON.stringify(required); // The payment's header repeats the seller's fields, so they must be encodable.
    return required;
  } catch (error) {
    signal.throwIfAborted();
    if (error instanceof InterruptedBodyError) {
      throw error;
    }
    const defect = hasHeader
      ? `an invalid header ${OFFER_HEADER}`
      : `neither the header ${OFFER_HEADER} of x402 version 2 nor a body of version 1`;
    throw new NoPayableOfferError([`the response with HTTP status 402 has ${defect}: ${getErrorMessage(error)}`]);
  }
}

/** Includes the reason that the seller gives in its settlement header or with its new offers, if any. */
export async function describeRejection(
  client: x402HTTPClient,
  response: Response,
  signal: AbortSignal,
): Promise<string> {
  const { status, headers } = response;
  let reason: string | undefined;
  try {
    reason = client.getPaymentSettleResponse((name) => headers.get(name)).errorReason;
  } catch {
    if (status === 402) {
      reason = (await readPaymentRequired(client, response, signal).catch(() => undefined))?.error;
    }
  }
  return `the seller answered the payment with HTTP status ${status}${reason ? ` and reason ${formatValue(reason)}` : ""}`;
}
