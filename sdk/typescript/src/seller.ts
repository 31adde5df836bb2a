// The exchange with a seller that x402 and MPP have in common.

import { setTimeout as sleep } from "node:timers/promises";

import { combineSignals, runUntilAborted, runWithSignals } from "./abort.js";
import { parseAmount } from "./amount.js";
import type { CallOptions } from "./connection.js";
import {
  FailedError,
  getErrorMessage,
  ignoreProblem,
  isProblem,
  NoPayableOfferError,
  OutcomeUnknownError,
  PendingApprovalError,
  ProblemError,
  UnusablePaymentError,
  withUnknownOutcome,
  wrapErrorAfterEffect,
} from "./errors.js";
import type { Purchase } from "./purchase.js";
import { fixFormBoundary } from "./formbody.js";
import { FundsHeldError, FundsHold } from "./fundshold.js";
import { fetchTarget, type Target } from "./redirect.js";
import { bufferResponse } from "./sellerbody.js";
import { RESUBMIT_DELAY_MS } from "./submission.js";
import type { Intent, Payment, SignedPayment } from "./types.js";
import { isSameIntent } from "./validation.js";
import type { TransactionBuilder, Wallet } from "./wallet.js";

/** The reference x402 client's limit on one payment. */
export const DEFAULT_MAX_AMOUNT = "1";
/** Bounds the dry runs, and the reasons in an error, that one seller can cause. */
export const MAX_OFFER_COUNT = 100;
/** The statuses with which sellers reject a payment. After any other, a retry may still succeed. */
const REJECTION_STATUSES = [400, 402];
/** Bounds the requests for an offer that no other purchase has. Their random delays double from `REUSE_DELAY_MS`. */
const MAX_REUSE_COUNT = 8;
const REUSE_DELAY_MS = 10;
/**
 * Keeps a purchase's signals reachable for as long as a response's body is. A combined signal and a Request's
 * signal refer to their sources weakly, and an `AbortSignal.timeout` that has been collected never fires.
 */
const signalSources = new WeakMap<object, unknown[]>();
/** Releases a request's combined signal once its response's body is unreachable. */
const signalRegistry = new FinalizationRegistry<() => void>((release) => release());

/** What one call of runPurchase has done in the cluster so far. */
export interface PurchaseEffect {
  /** The latest state of a payment that had to wait for approvers, or that an earlier call has made. */
  payment?: Payment;
  isSigned: boolean;
}

/** What an offer requires of a transaction, besides the payee and the amount. */
export interface Terms {
  build: TransactionBuilder;
  /** Describes a term that a stored transaction, in base64, does not meet. */
  findMismatch?: (transaction: string) => string | undefined;
  /** Describes why the transfer would fail, or the payee could not spend what it receives. */
  findObstacle?: (signal: AbortSignal) => Promise<string | undefined>;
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
  /** Returns the same payment in another encoding, if the described rejection is that of its first one. */
  findOtherEncoding?: (rejection: string) => Record<string, string> | undefined;
  findExpiredPayment: (options: CallOptions) => Promise<{ payment: SignedPayment; expiry: string } | undefined>;
}

type RequestSender = (target: Target, paymentHeaders?: Record<string, string>) => Promise<[Response, Target]>;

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
  const sendRequest: RequestSender = async (target, paymentHeaders) => {
    const { signal, release } = combineSignals(signals);
    try {
      const options = { ...init, referrer, referrerPolicy, signal };
      const [response, lastTarget] = await fetchTarget(request, options, target, paymentHeaders);
      signalSources.set(response.body ?? response, [...signals, input]);
      signalRegistry.register(response.body ?? response, release);
      return [response, lastTarget];
    } catch (error) {
      release();
      throw error;
    }
  };
  const { url, method, headers } = request;
  const isForm = body !== null && init?.body instanceof FormData;
  const content = isForm ? await fixFormBoundary(headers, body) : { headers, body };
  const first = { url: new URL(url), method, ...content, isRedirected: false };
  const hold = new FundsHold(protocol.wallet.payerAddress, protocol.purchase.purchaseId);
  try {
    return await runWithSignals(signals, (signal) =>
      completePurchase(protocol, request, first, sendRequest, hold, signal),
    );
  } finally {
    hold.close();
  }
}

/** Another purchase has the offer, which only one payment can answer. The seller is asked for a new one. */
export class ReusedOfferError extends NoPayableOfferError {}

async function completePurchase(
  protocol: PaymentProtocol,
  request: Request,
  first: Target,
  sendRequest: RequestSender,
  hold: FundsHold,
  signal: AbortSignal,
): Promise<Response> {
  const effect: PurchaseEffect = { isSigned: false };
  let offer: { target: Target; headers: Record<string, string> } | undefined;
  let reuseCount = 0;
  while (offer === undefined) {
    try {
      const [response, target] = await sendRequest(first);
      if (response.status !== 402) {
        if (response.status >= 400) {
          await loadEarlierPayment(protocol, `the seller answered with HTTP status ${response.status}`, effect, signal);
        }
        if (response.ok || effect.payment === undefined) {
          return response;
        }
        const { request_id: requestId, status } = effect.payment;
        throw new OutcomeUnknownError(
          response,
          `payment "${requestId}" is ${status}, and the seller answered with HTTP status ${response.status}`,
        );
      }
      if (target.hasLostMethod) {
        await response.body?.cancel();
        const location = target.url.origin + target.url.pathname;
        throw new NoPayableOfferError([
          `a redirect turned the request into a GET of ${location} without its body: send the request to that URL`,
        ]);
      }
      offer = { target, headers: await protocol.createHeaders({ request, response, signal, effect }) };
    } catch (error) {
      hold.releaseFunds();
      if (error instanceof FundsHeldError) {
        await runUntilAborted(() => error.released, signal).catch(() => undefined); // The next request reports an abort.
        continue;
      }
      if (error instanceof ReusedOfferError && ++reuseCount < MAX_REUSE_COUNT) {
        // The random delay separates the purchases that shared the offer. The next request reports an abort.
        await sleep(Math.random() * REUSE_DELAY_MS * 2 ** reuseCount, undefined, { signal }).catch(() => undefined);
        continue;
      }
      if (!(error instanceof PendingApprovalError)) {
        throw describeFailure(await addStoredPayment(protocol, error, effect, signal), effect);
      }
      if (error.payment.status === "approved") {
        await sleep(RESUBMIT_DELAY_MS, undefined, { signal }).catch(() => undefined); // The next call reports an abort.
      }
      // The offer can change while approvers decide, so the next iteration fetches it again before signing.
      effect.payment = await protocol.wallet.waitForDecision(protocol.purchase.purchaseId, { signal });
    }
  }
  // The payment goes to the URL that asked for it, because a redirect may lead elsewhere the next time.
  const { target } = offer;
  const sendPayment = async (headers: Record<string, string>): Promise<Response> =>
    (await withUnknownOutcome(sendRequest(target, headers)))[0];
  return deliverPayment(protocol, sendPayment, offer.headers, signal);
}

async function deliverPayment(
  protocol: PaymentProtocol,
  sendPayment: (headers: Record<string, string>) => Promise<Response>,
  headers: Record<string, string>,
  signal: AbortSignal,
): Promise<Response> {
  const response = await sendPayment(headers);
  // The reference seller settles for any status below 400. A redirect arrives here with `redirect: "manual"`.
  if (response.status < 400) {
    return response;
  }
  const getResponse = response.status === 402 ? await bufferResponse(response) : () => response;
  const rejection = await protocol.describeRejection(getResponse(), signal);
  const otherHeaders = protocol.findOtherEncoding?.(rejection);
  if (otherHeaders !== undefined) {
    return deliverPayment({ ...protocol, findOtherEncoding: undefined }, sendPayment, otherHeaders, signal);
  }
  if (REJECTION_STATUSES.includes(response.status)) {
    // If the lookup fails, the outcome is unknown, and the seller's reason is the more useful message.
    const expired = await protocol.findExpiredPayment({ signal }).catch(() => undefined);
    if (expired !== undefined) {
      throw new UnusablePaymentError(expired.payment, `${expired.expiry} and ${rejection}, so do not retry`);
    }
  }
  throw new OutcomeUnknownError(getResponse(), rejection);
}

/** Returns undefined if the cluster says that the purchase has no payment. Every other failure is an unknown outcome. */
function readStoredPayment(
  { wallet, purchase: { purchaseId } }: PaymentProtocol,
  failure: string,
  signal: AbortSignal,
): Promise<Payment | undefined> {
  const read = wallet.getPayment(purchaseId, { signal }).catch((error: unknown) => {
    if (!isProblem(error, "not_found")) {
      throw error;
    }
    return undefined;
  });
  return withUnknownOutcome(read, `${failure}, and the read of payment "${purchaseId}" failed: `);
}

/** Sets `effect.payment` to that of an earlier call, which the seller may have settled, unless this call has an effect. */
async function loadEarlierPayment(
  protocol: PaymentProtocol,
  failure: string,
  effect: PurchaseEffect,
  signal: AbortSignal,
): Promise<void> {
  if (effect.payment === undefined && !effect.isSigned) {
    const stored = await readStoredPayment(protocol, failure, signal);
    effect.payment = stored?.status === "refused" ? undefined : stored;
  }
}

/** Replaces an error that says that no current offer fits, if an earlier call may have paid another. */
async function addStoredPayment(
  protocol: PaymentProtocol,
  error: unknown,
  effect: PurchaseEffect,
  signal: AbortSignal,
): Promise<unknown> {
  if (!(error instanceof NoPayableOfferError || isProblem(error, "request_id_conflict"))) {
    // The cluster's answers, and errors that state an outcome, already cover earlier calls.
    if (!(error instanceof ProblemError) && wrapErrorAfterEffect(error) !== error) {
      await loadEarlierPayment(protocol, getErrorMessage(error), effect, signal);
    }
    return error;
  }
  const { purchaseId } = protocol.purchase;
  const detail =
    error instanceof NoPayableOfferError
      ? `no offer is payable now: ${error.reasons.join("; ")}`
      : "the offer's price or payee, or the purchase's description, has changed";
  const stored = await readStoredPayment(protocol, detail, signal);
  if (stored?.status === "signed") {
    return new UnusablePaymentError(stored as SignedPayment, detail);
  } else if (stored?.status === "signing") {
    return new OutcomeUnknownError(error, `payment "${purchaseId}" is being signed, and ${detail}`);
  } else if (stored?.status === "failed" && stored.reason !== undefined) {
    return new FailedError(stored, stored.reason);
  }
  effect.payment = stored?.status === "refused" ? undefined : (stored ?? effect.payment);
  return error;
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
      // The builder repeats a failed read, and reports its error.
      if ((await offer.findObstacle?.(signal).catch(() => undefined)) === undefined) {
        return offer;
      }
    }
  }
  return undefined;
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
