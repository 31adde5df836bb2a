import type { SchemeNetworkClient } from "@x402/core/types";
import { x402Client, x402HTTPClient } from "@x402/fetch";

import { combineSignals, runWithSignals } from "../abort.js";
import {
  isProblem,
  NoPayableOfferError,
  OutcomeUnknownError,
  PendingApprovalError,
  UnusablePaymentError,
  withUnknownOutcome,
  wrapErrorAfterEffect,
} from "../errors.js";
import type { Payment } from "../types.js";
import { checkRequiredExtensions } from "./extensions.js";
import { describeRejection, readPaymentRequired } from "./response.js";
import type { PurchaseScheme } from "./scheme.js";

export type { X402Purchase } from "./offer.js";
export type { PurchaseScheme } from "./scheme.js";

const PAYMENT_HEADERS = ["Payment-Signature", "X-Payment"];
/** The statuses with which x402 sellers reject a payment. After any other, a retry may still succeed. */
const REJECTION_STATUSES = [400, 402];
/**
 * Keeps a purchase's signals reachable for as long as a response's body is. A combined signal and a Request's
 * signal refer to their sources weakly, and an `AbortSignal.timeout` that has been collected never fires.
 */
const signalSources = new WeakMap<object, unknown[]>();
/** Releases a request's combined signal once its response's body is unreachable. */
const signalRegistry = new FinalizationRegistry<() => void>((release) => release());

/** What one call of fetchPurchase has done in the cluster so far. */
interface PurchaseEffect {
  /** The latest state of a payment that had to wait for approvers. */
  payment?: Payment;
  isSigned: boolean;
}

/**
 * Fetches a resource, and pays the cheapest payable offer through `scheme` if the seller asks. It
 * accepts no price above the purchase's `maxAmount`, or above $1 if that is absent. The signal of the
 * request and that of the purchase each end every wait.
 *
 * The stock `wrapFetchWithPayment` turns every error of a scheme into a plain Error, which hides an
 * unknown outcome. This function throws the SDK's own errors. Once the seller may hold the payment, a
 * network error or a status of 400 or more is an OutcomeUnknownError, whose `cause` is that error or the Response.
 * If the seller rejects a payment that has expired, a retry cannot help, and the error is an UnusablePaymentError.
 */
export async function fetchPurchase(
  scheme: PurchaseScheme,
  input: string | URL | Request,
  init?: RequestInit,
): Promise<Response> {
  const request = new Request(input, init);
  const presetHeader = PAYMENT_HEADERS.find((name) => request.headers.has(name));
  if (presetHeader !== undefined) {
    throw new TypeError(`the request already has the header ${presetHeader}, which fetchPurchase sets`);
  }
  const signals = [scheme.purchase.signal, init?.signal, input instanceof Request ? input.signal : null];
  // A seller can answer 402 before a streamed body ends, and a payment cannot be sent with a body that has failed.
  const body = await runWithSignals(
    signals,
    async (signal) => request.body && new Response(request.body.pipeThrough(new TransformStream(), { signal })).blob(),
  );
  const { referrer, referrerPolicy } = request; // fetch resets both if it gets any option.
  const sendRequest = async (paymentHeaders: Record<string, string> = {}): Promise<Response> => {
    const headers = new Headers(request.headers);
    Object.entries(paymentHeaders).forEach(([name, value]) => headers.set(name, value));
    const { signal, release } = combineSignals(signals);
    try {
      const response = await fetch(request, { ...init, body, headers, referrer, referrerPolicy, signal });
      signalSources.set(response.body ?? response, [...signals, input]);
      signalRegistry.register(response.body ?? response, release);
      return response;
    } catch (error) {
      release();
      throw error;
    }
  };
  return runWithSignals(signals, (signal) => completePurchase(scheme, sendRequest, signal));
}

async function completePurchase(
  scheme: PurchaseScheme,
  sendRequest: (paymentHeaders?: Record<string, string>) => Promise<Response>,
  signal: AbortSignal,
): Promise<Response> {
  const effect: PurchaseEffect = { isSigned: false };
  const client = createStockClient(scheme, signal, effect);
  let paymentHeaders: Record<string, string> | undefined;
  while (paymentHeaders === undefined) {
    try {
      const response = await sendRequest();
      if (response.status !== 402) {
        if (response.ok || effect.payment === undefined) {
          return response;
        }
        const { request_id: requestId, status } = effect.payment;
        throw new OutcomeUnknownError(
          response,
          `payment "${requestId}" is ${status}, and the seller answered with HTTP status ${response.status}`,
        );
      }
      const required = await readPaymentRequired(client, response, signal);
      checkRequiredExtensions(required.extensions);
      const accepts = [await scheme.selectOffer(required, { signal })];
      paymentHeaders = client.encodePaymentSignatureHeader(await client.createPaymentPayload({ ...required, accepts }));
    } catch (error) {
      if (!(error instanceof PendingApprovalError)) {
        throw describeFailure(error, effect);
      }
      // The offer can change while approvers decide, so the next iteration fetches it again before signing.
      effect.payment = await scheme.wallet.waitForDecision(scheme.purchase.purchaseId, { signal });
    }
  }

  const response = await withUnknownOutcome(sendRequest(paymentHeaders));
  // The stock seller settles for any status below 400. A redirect arrives here with `redirect: "manual"`.
  if (response.status < 400) {
    return response;
  }
  const rejection = await describeRejection(client, response, signal);
  if (REJECTION_STATUSES.includes(response.status)) {
    // If the lookup fails, the outcome is unknown, and the seller's reason is the more useful message.
    const expired = await scheme.findExpiredPayment({ signal }).catch(() => undefined);
    if (expired !== undefined) {
      throw new UnusablePaymentError(expired.payment, `${expired.expiry} and ${rejection}, so do not retry`);
    }
  }
  throw new OutcomeUnknownError(response, rejection);
}

/** Replaces an error that would deny `effect`. */
function describeFailure(error: unknown, { payment, isSigned }: PurchaseEffect): unknown {
  if ((payment === undefined && !isSigned) || isProblem(error, "request_id_conflict")) {
    return error;
  }
  return error instanceof NoPayableOfferError
    ? new NoPayableOfferError(error.reasons, payment)
    : wrapErrorAfterEffect(error);
}

function createStockClient(scheme: PurchaseScheme, signal: AbortSignal, effect: PurchaseEffect): x402HTTPClient {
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
      .setSpendControls({ maxAmountPerPayment: false }), // selectOffer has applied maxAmount or the stock limit.
  );
}
