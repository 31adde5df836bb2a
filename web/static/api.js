/** @import { Decision, Payment, Routes } from "./types.js" */

// sessionStorage belongs to one origin, port included, and ends with the tab.
const TOKEN_KEY = "token";
/** Exceeds the 4 s after which the server ends its own calls. */
const REQUEST_TIMEOUT_MS = 7000;

/** The window gets this event once for each token that the server rejects. */
export const TOKEN_REJECTED_EVENT = "tokenrejected";

/** A lower bound of the server's clock minus the browser's. They differ if the port is forwarded from another machine. */
let serverClockOffsetMs = 0;

/** ProblemError is an error response of the console's server. */
export class ProblemError extends Error {
  /** @param {{ code: string, detail: string }} problem */
  constructor(problem) {
    super(problem.detail);
    this.code = problem.code;
  }
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @param {number} timeoutMs
 * @returns {Promise<unknown>}
 */
async function sendRequest(path, options, timeoutMs = REQUEST_TIMEOUT_MS) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  const headers = { Authorization: `Bearer ${encodeURIComponent(token)}` };
  /** @type {(cause: unknown) => never} */
  const throwConnectionError = (cause) => {
    throw new Error("cuvane console does not answer. Check that it is still running. After a restart, open the address that it printed.", { cause });
  };
  const response = await fetch(`/api/${path}`, { ...options, headers, signal: AbortSignal.timeout(timeoutMs) }).catch(throwConnectionError);
  const date = response.headers.get("Date");
  if (date) serverClockOffsetMs = Date.parse(date) - Date.now();
  const body = await response.json().catch(throwConnectionError);
  if (body.code === "invalid_token" && token === sessionStorage.getItem(TOKEN_KEY)) {
    sessionStorage.removeItem(TOKEN_KEY);
    window.dispatchEvent(new Event(TOKEN_REJECTED_EVENT));
  }
  if (!response.ok) throw new ProblemError(body);
  return body;
}

/**
 * @template {keyof Routes} Path
 * @param {Path} path
 * @param {Record<string, string>} parameters
 * @param {number} [timeoutMs]
 * @returns {Promise<Routes[Path]>}
 */
export async function fetchResource(path, parameters = {}, timeoutMs = undefined) {
  return /** @type {Routes[Path]} */ (await sendRequest(`${path}?${new URLSearchParams(parameters)}`, {}, timeoutMs));
}

/**
 * Sends a decision on exactly the intent in payment. The cluster rejects it if that is not the payment's, or if
 * approver has decided since payment was read.
 * @param {Payment} payment
 * @param {Decision} decision
 * @param {string} approver
 * @returns {Promise<Payment>}
 */
export async function decidePayment(payment, decision, approver) {
  const path = `wallets/${encodeURIComponent(payment.wallet)}/payments/${encodeURIComponent(payment.request_id)}/approvals`;
  const body = JSON.stringify({ decision, intent: payment.intent });
  const deadline = Date.now() + serverClockOffsetMs + REQUEST_TIMEOUT_MS;
  const previous = payment.decision_ids?.[approver] ?? "";
  return /** @type {Payment} */ (await sendRequest(`${path}?deadline=${deadline}&previous=${previous}`, { method: "POST", body }));
}
