// The exchange with a seller that x402 and MPP have in common.

import { combineSignals, runWithSignals } from "./abort.js";
import { parseAmount } from "./amount.js";
import type { CallOptions } from "./connection.js";
import {
  getErrorMessage,
  ignoreProblem,
  isProblem,
  NoPayableOfferError,
  OutcomeUnknownError,
  PendingApprovalError,
  UnusablePaymentError,
  withUnknownOutcome,
  wrapErrorAfterEffect,
} from "./errors.js";
import type { Purchase } from "./purchase.js";
import { fetchWithPayment, type PaymentHeaders } from "./redirect.js";
import type { Intent, Payment, SignedPayment } from "./types.js";
import { isSameIntent } from "./validation.js";
import type { TransactionBuilder, Wallet } from "./wallet.js";

/** The reference x402 client's limit on one payment. */
export const DEFAULT_MAX_AMOUNT = "1";
/** Bounds the dry runs, and the reasons in an error, that one seller can cause. */
export const MAX_OFFER_COUNT = 100;
/** The reference x402 client's limit on the body of a response with offers. */
const MAX_BODY_SIZE = 1 << 20;
/** The statuses with which sellers reject a payment. After any other, a retry may still succeed. */
const REJECTION_STATUSES = [400, 402];
/**
 * Keeps a purchase's signals reachable for as long as a response's body is. A combined signal and a Request's
 * signal refer to their sources weakly, and an `AbortSignal.timeout` that has been collected never fires.
 */
const signalSources = new WeakMap<object, unknown[]>();
/** Releases a request's combined signal once its response's body is unreachable. */
const signalRegistry = new FinalizationRegistry<() => void>((release) => release());

/** What one call of runPurchase has done in the cluster so far. */
export interface PurchaseEffect {
  /** The latest state of a payment that had to wait for approvers. */
  payment?: Payment;
  isSigned: boolean;
}

/** What an offer requires of a transaction, besides the payee and the amount. */
export interface Terms {
  build: TransactionBuilder;
  /** Describes a term that a stored transaction, in base64, does not meet. */
  findMismatch?: (transaction: string) => string | undefined;
}

/** A request, and the seller's answer with status 402. */
export interface PaymentDemand {
  request: Request;
  response: Response;
  signal: AbortSignal;
  effect: PurchaseEffect;
}

/** One purchase in one payment protocol. */
export interface PaymentProtocol {
  wallet: Wallet;
  purchase: Purchase;
  /** The headers that the caller's request must not have. */
  reservedHeaders: string[];
  /** Has the payment signed, sets `effect.isSigned`, and returns its headers. It does not wait for approvers. */
  createHeaders: (demand: PaymentDemand) => Promise<Record<string, string>>;
  describeRejection: (response: Response, signal: AbortSignal) => Promise<string>;
  findExpiredPayment: (options: CallOptions) => Promise<{ payment: SignedPayment; expiry: string } | undefined>;
}

/** Sends a request, and sends it again with a payment if the seller answers 402. */
export async function runPurchase(
  protocol: PaymentProtocol,
  input: string | URL | Request,
  init?: RequestInit,
): Promise<Response> {
  const request = new Request(input, init);
  const presetHeader = protocol.reservedHeaders.find((name) => request.headers.has(name));
  if (presetHeader !== undefined) {
    throw new TypeError(`the request already has the header ${presetHeader}, which carries the payment`);
  }
  const signals = [protocol.purchase.signal, init?.signal, input instanceof Request ? input.signal : null];
  // A seller can answer 402 before a streamed body ends, and a payment cannot be sent with a body that has failed.
  const body = await runWithSignals(
    signals,
    async (signal) => request.body && new Response(request.body.pipeThrough(new TransformStream(), { signal })).blob(),
  );
  const { referrer, referrerPolicy } = request; // fetch resets both if it gets any option.
  const sendRequest = async (paymentHeaders?: PaymentHeaders): Promise<Response> => {
    const { signal, release } = combineSignals(signals);
    try {
      const options = { ...init, body, headers: request.headers, referrer, referrerPolicy, signal };
      const response = await (paymentHeaders
        ? fetchWithPayment(request, options, paymentHeaders)
        : fetch(request, options));
      signalSources.set(response.body ?? response, [...signals, input]);
      signalRegistry.register(response.body ?? response, release);
      return response;
    } catch (error) {
      release();
      throw error;
    }
  };
  return runWithSignals(signals, (signal) => completePurchase(protocol, request, sendRequest, signal));
}

async function completePurchase(
  protocol: PaymentProtocol,
  request: Request,
  sendRequest: (paymentHeaders?: PaymentHeaders) => Promise<Response>,
  signal: AbortSignal,
): Promise<Response> {
  const effect: PurchaseEffect = { isSigned: false };
  let paymentHeaders: PaymentHeaders | undefined;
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
      const { origin } = new URL(response.url, request.url);
      paymentHeaders = { origin, headers: await protocol.createHeaders({ request, response, signal, effect }) };
    } catch (error) {
      if (!(error instanceof PendingApprovalError)) {
        throw describeFailure(error, effect);
      }
      // The offer can change while approvers decide, so the next iteration fetches it again before signing.
      effect.payment = await protocol.wallet.waitForDecision(protocol.purchase.purchaseId, { signal });
    }
  }

  const response = await withUnknownOutcome(sendRequest(paymentHeaders));
  // The reference seller settles for any status below 400. A redirect arrives here with `redirect: "manual"`.
  if (response.status < 400) {
    return response;
  }
  const rejection = await protocol.describeRejection(response, signal);
  if (REJECTION_STATUSES.includes(response.status)) {
    // If the lookup fails, the outcome is unknown, and the seller's reason is the more useful message.
    const expired = await protocol.findExpiredPayment({ signal }).catch(() => undefined);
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

/** Returns the first offer that the stored payment satisfies or, if there is no such payment, that the policy allows. */
export async function findPayableOffer<Offer extends Terms & { intent: Intent }>(
  wallet: Wallet,
  purchaseId: string,
  offers: Offer[],
  signal: AbortSignal,
): Promise<Offer | undefined> {
  const stored = await ignoreProblem(wallet.getPayment(purchaseId, { signal }));
  if (stored !== undefined) {
    const { transaction } = stored;
    const matching = offers.filter(({ intent }) => isSameIntent(intent, stored.intent));
    const isSatisfied = ({ findMismatch }: Offer): boolean =>
      stored.status === "signed" && transaction !== undefined && findMismatch?.(transaction) === undefined;
    return matching.find(isSatisfied) ?? matching[0];
  }
  for (const offer of offers.slice(0, MAX_OFFER_COUNT)) {
    if ((await ignoreProblem(wallet.checkPayment({ intent: offer.intent }, { signal })))?.allowed) {
      return offer;
    }
  }
  return undefined;
}

export async function readJsonBody({ body }: Response): Promise<unknown> {
  let size = 0;
  const limiter = new TransformStream<Uint8Array, Uint8Array>({
    transform: (chunk, output) => {
      size += chunk.length;
      if (size > MAX_BODY_SIZE) {
        throw new RangeError(`the body has more than ${MAX_BODY_SIZE} bytes`);
      }
      output.enqueue(chunk);
    },
  });
  return new Response(body?.pipeThrough(limiter)).json();
}

/** Returns the offers that `parse` accepts, by price and then by rank, and throws NoPayableOfferError if there is none. */
export function collectOffers<Input, Offer extends { intent: Intent }>(
  inputs: Input[],
  parse: (input: Input) => Offer,
  getRank: (offer: Offer) => number = () => 0,
): [Offer, ...Offer[]] {
  const offers: Offer[] = [];
  const reasons: string[] = [];
  for (const input of inputs) {
    try {
      offers.push(parse(input));
    } catch (error) {
      reasons.push(getErrorMessage(error));
    }
  }
  const [cheapest, ...others] = offers.sort(
    (a, b) => Number(parseAmount(a.intent.amount) - parseAmount(b.intent.amount)) || getRank(a) - getRank(b),
  );
  if (cheapest === undefined) {
    throw new NoPayableOfferError(reasons.slice(0, MAX_OFFER_COUNT));
  }
  return [cheapest, ...others];
}
