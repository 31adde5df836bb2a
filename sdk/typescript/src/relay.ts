// The HTTP client of `cuvane relay`.

import { setTimeout as sleep } from "node:timers/promises";

import { runWithChildSignal, runWithSignals } from "./abort.js";
import { getErrorMessage, isRelayRejection, RelayError } from "./errors.js";
import { findProxyOption } from "./proxy.js";

/** Exceeds the 10 s for which a relay holds a request. */
const ATTEMPT_TIMEOUT_MS = 20_000;
const MIN_RETRY_DELAY_MS = 100;
const MAX_RETRY_DELAY_MS = 1000;

export interface RelayOptions {
  /** Lets a Solana payment create the payee's missing USDC account. The wallet pays the rent, within `max_fee_lamports`. */
  createPayeeAccount?: boolean;
}

/** Names a relay, which sends signed payments to their chains and pays their fees. */
export class Relay {
  readonly url: string;
  readonly createPayeeAccount: boolean;

  constructor(url: string, { createPayeeAccount = false }: RelayOptions = {}) {
    if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
      throw new TypeError("the relay URL must start with http:// or https:// and name a host");
    }
    this.url = url.replace(/\/$/, "");
    this.createPayeeAccount = createPayeeAccount;
  }
}

/** Retries for `timeoutMs`. It throws a RelayError, or the reason of `signal`. */
export async function postToRelay<T>(url: string, body: object, timeoutMs: number, signal?: AbortSignal): Promise<T> {
  const deadline = performance.now() + timeoutMs;
  for (let delayMs = MIN_RETRY_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
    const timeout = new AbortController();
    const timer = setTimeout(() => timeout.abort(), ATTEMPT_TIMEOUT_MS);
    try {
      return await runWithSignals([signal, timeout.signal], (combined) => postOnce<T>(url, body, combined));
    } catch (error) {
      signal?.throwIfAborted();
      const cause = error instanceof Error ? (error.cause ?? error) : error;
      const failure = error instanceof RelayError ? error : new RelayError("unavailable", getErrorMessage(cause));
      if (isRelayRejection(failure) || performance.now() > deadline) {
        throw failure;
      }
    } finally {
      clearTimeout(timer);
    }
    await runWithChildSignal((child) => sleep(delayMs * (0.5 + Math.random()), undefined, { signal: child }), signal);
  }
}

async function postOnce<T>(url: string, body: object, signal: AbortSignal): Promise<T> {
  const headers = { "content-type": "application/json" };
  const response = await fetch(url, {
    ...(await findProxyOption(url)),
    method: "POST",
    headers,
    body: JSON.stringify(body),
    signal,
  });
  if (response.ok) {
    return (await response.json()) as T;
  }
  const { code = response.status === 404 ? "not_found" : "unavailable", detail = `HTTP status ${response.status}` } =
    (await response.json().catch(() => ({}))) as Partial<RelayError>;
  throw new RelayError(code, detail);
}
