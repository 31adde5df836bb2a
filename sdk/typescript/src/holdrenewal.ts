// Keeps a relay's hold while a payment may be sealed. Such a payment can be signed after an outage that outlasts its call.

import { setTimeout as sleep } from "node:timers/promises";

import type { HoldRenewal } from "./builder.js";

const HOLD_RENEWAL_INTERVAL_MS = 3000;
/** A blockhash is valid for 150 blocks, which take 60 to 90 s. */
export const MAX_BLOCKHASH_VALIDITY_MS = 90_000;

/** Holds the running renewal of each wallet and request ID. */
const renewals = new Map<string, AbortController>();

const formatRenewalKey = (address: string, requestId: string): string => `${address} ${requestId}`;

/**
 * Replaces the payment's renewal with one that calls `renewHold` at intervals, and ignores its failures.
 * Returns a function that stops it after `delayMs`. Its timers do not keep the process alive.
 */
export function startHoldRenewal(
  address: string,
  requestId: string,
  renewHold: HoldRenewal,
): (delayMs: number) => void {
  const [key, controller] = [formatRenewalKey(address, requestId), new AbortController()];
  const { signal } = controller;
  stopHoldRenewal(address, requestId);
  renewals.set(key, controller);
  void (async () => {
    while (!signal.aborted) {
      await sleep(HOLD_RENEWAL_INTERVAL_MS, undefined, { signal, ref: false })
        .then(() => renewHold(signal))
        .catch(() => undefined);
    }
    if (renewals.get(key) === controller) {
      renewals.delete(key);
    }
  })();
  return (delayMs) => (delayMs > 0 ? void setTimeout(() => controller.abort(), delayMs).unref() : controller.abort());
}

export function stopHoldRenewal(address: string, requestId: string): void {
  renewals.get(formatRenewalKey(address, requestId))?.abort();
}
