/** @import { Decision, Payment, Routes } from "./types.js" */
import { decodeBase64, deleteSession, loadSession, proveSession, signChallenge, startSession } from "./passkey.js";

// sessionStorage belongs to one origin, port included, and ends with the tab.
const TOKEN_KEY = "token";
/** Exceeds the 4 s after which the server ends its own calls. */
const REQUEST_TIMEOUT_MS = 7000;
const STATUS_ASSERTION_REQUIRED = 428;

/** The window gets this event when the server rejects the token or the passkey's session. */
export const TOKEN_REJECTED_EVENT = "tokenrejected";

/** A lower bound of the server's clock minus the browser's. */
let serverClockOffsetMs = 0;
let settings = { cluster_id: "", hosted: false };

/** ProblemError is an error response of the console's server. */
export class ProblemError extends Error {
  /** @param {{ code: string, detail: string }} problem */
  constructor(problem) {
    super(problem.detail);
    this.code = problem.code;
  }
}

/** @returns {boolean} Whether passkeys sign, and not the server's key file. */
export const isHosted = () => settings.hosted;

/** @returns {string} What signs, for a sentence such as "Your … signs". */
export const getSignerName = () => isHosted() ? "passkey" : "key";

/** @returns {string} The business in a hosted console's URL, or "". */
export const getHostedBusiness = () => new URLSearchParams(location.search).get("business") ?? "";

/** @returns {number} */
export const getServerTime = () => Date.now() + serverClockOffsetMs;

export async function loadSettings() {
  settings = await (await fetchFromServer("/settings.json", {}, REQUEST_TIMEOUT_MS)).json().catch(throwConnectionError);
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** @returns {Promise<boolean>} Whether the page has a token, or a passkey's session that has not expired. */
export async function hasCredentials() {
  return isHosted() ? ((await loadSession(getHostedBusiness()))?.expiresAt ?? 0) > getServerTime() : sessionStorage.getItem(TOKEN_KEY) !== null;
}

export async function signIn() {
  const business = getHostedBusiness();
  await startSession({ clusterId: settings.cluster_id, business, now: getServerTime() },
    async (assertion) => /** @type {{ delegation: string }} */ (await postResource("sign-in", { business }, assertion)).delegation);
}

/** @returns {Promise<void>} */
export const signOut = () => deleteSession(getHostedBusiness());

/** @type {(cause: unknown) => never} */
const throwConnectionError = (cause) => {
  throw new Error(isHosted()
    ? "The console's server does not answer. Check your connection."
    : "cuvane console does not answer. Check that it is still running. After a restart, open the address that it printed.", { cause });
};

/**
 * @param {string} url
 * @param {RequestInit} options
 * @param {number} timeoutMs
 * @returns {Promise<Response>}
 */
async function fetchFromServer(url, options, timeoutMs) {
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(timeoutMs) }).catch(throwConnectionError);
  const date = response.headers.get("Date");
  if (date) serverClockOffsetMs = Date.parse(date) - Date.now();
  return response;
}

/**
 * @param {string} path
 * @param {Record<string, string> | string[][]} parameters
 * @param {{ body?: unknown, headers?: Record<string, string>, timeoutMs?: number }} options A body makes the call a POST.
 * @returns {Promise<Response>} A success, or the request for an assertion.
 */
async function sendRequest(path, parameters, { body, headers = {}, timeoutMs = REQUEST_TIMEOUT_MS }) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const session = isHosted() && await loadSession(getHostedBusiness());
  const response = await fetchFromServer(`/api/${path}?${new URLSearchParams(parameters)}`, {
    ...body !== undefined && { method: "POST", body: JSON.stringify(body) },
    headers: {
      ...headers,
      ...session && { "Cuvane-Console-Session": await proveSession(session, getServerTime()) },
      ...token !== null && { Authorization: `Bearer ${encodeURIComponent(token)}` },
    },
  }, timeoutMs);
  if (response.ok || response.status === STATUS_ASSERTION_REQUIRED) return response;
  const problem = await response.json().catch(throwConnectionError);
  if (problem.code === "invalid_token" && token === sessionStorage.getItem(TOKEN_KEY)) {
    sessionStorage.removeItem(TOKEN_KEY);
    window.dispatchEvent(new Event(TOKEN_REJECTED_EVENT));
  }
  throw new ProblemError(problem);
}

/**
 * @template {keyof Routes} Path
 * @param {Path} path
 * @param {Record<string, string> | string[][]} parameters
 * @param {number} [timeoutMs]
 * @returns {Promise<Routes[Path]>}
 */
export async function fetchResource(path, parameters = {}, timeoutMs = undefined) {
  return (await sendRequest(path, parameters, { timeoutMs })).json().catch(throwConnectionError);
}

/** @type {(path: string, parameters: Record<string, string>, timeoutMs: number) => Promise<Blob>} */
export const fetchFile = async (path, parameters, timeoutMs) => (await sendRequest(path, parameters, { timeoutMs })).blob().catch(throwConnectionError);

/** @type {(path: string, parameters: Record<string, string>, body: unknown) => Promise<unknown>} For a POST that changes nothing. */
export const postResource = async (path, parameters, body) => (await sendRequest(path, parameters, { body })).json().catch(throwConnectionError);

/**
 * Prepares a call that changes state. A hosted console first answers with the challenge that the passkey must sign.
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {unknown} body
 * @param {number} timeoutMs
 * @returns {() => Promise<unknown>} Sends the call. A repetition reuses the assertion, which the server renews for a freeze.
 */
export function createCommandSender(path, parameters, body, timeoutMs = REQUEST_TIMEOUT_MS) {
  /** @param {Record<string, string>} headers */
  const sendWithDeadline = (headers) => sendRequest(path, { deadline: String(getServerTime() + timeoutMs), ...parameters }, { body, headers, timeoutMs });
  /** @type {Record<string, string>} */
  let signedHeaders = {};
  return async () => {
    let response = await sendWithDeadline(signedHeaders);
    if (response.status === STATUS_ASSERTION_REQUIRED) {
      const { challenge, timestamp } = await response.json().catch(throwConnectionError);
      const assertion = await signChallenge(decodeBase64(challenge), (await loadSession(getHostedBusiness()))?.credentialId);
      signedHeaders = { "Cuvane-Console-Assertion": JSON.stringify({ ...assertion, timestamp }) };
      response = await sendWithDeadline(signedHeaders);
    }
    return response.json().catch(throwConnectionError);
  };
}

/** @type {(path: string, parameters: Record<string, string>, body: unknown) => Promise<unknown>} Sends a call that changes state once. */
export const sendCommand = (path, parameters, body) => createCommandSender(path, parameters, body)();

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
  return /** @type {Payment} */ (await sendCommand(path, { previous: payment.decision_ids?.[approver] ?? "" }, { decision, intent: payment.intent }));
}
