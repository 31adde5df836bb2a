// Keeps a relay's hold on the funds of a payment until the cluster has decided it.

import { setTimeout as sleep } from "node:timers/promises";

import type { HoldRenewal } from "./builder.js";
import { isProblem, isRelayRejection } from "./errors.js";
import type { Payment } from "./types.js";

/** A payment that is sealed in time can be signed after an outage, so a relay must hold its funds until then. */
const HOLD_RENEWAL_INTERVAL_MS = 3000;
/** Leaves a part of each interval without calls, in which a process that has nothing else to do exits. */
const ABANDONED_CALL_TIMEOUT_MS = 2000;
/** The earliest holds stay, because a call that began during an outage cannot have been sealed. */
const MAX_ABANDONED_HOLDS = 256;

/** The hold of a payment whose call has ended before the cluster's verdict.  */
export interface AbandonedHold {
  renewHold: HoldRenewal;
  getPayment: (signal: AbortSignal) => Promise<Payment>;
  /** The cluster seals nothing for the call after this time of `performance.now`. */
  sealDeadline: number;
  /** How long after their signature the bytes can execute, at most. */
  lifetimeMs: number;
}

const abandonedHolds = new Map<string, AbandonedHold>();

/** Calls `renewHold` at intervals until the result is called. A failed renewal does not end the submission. */
export function startHoldRenewal(renewHold: HoldRenewal): () => void {
  const controller = new AbortController();
  const { signal } = controller;
  void (async () => {
    while (!signal.aborted) {
      await sleep(HOLD_RENEWAL_INTERVAL_MS, undefined, { signal })
        .then(() => renewHold(signal))
        .catch(() => undefined);
    }
  })();
  return () => controller.abort();
}

/**
 * Renews `hold`, in place of an earlier one of `key`, until its payment is delivered or its bytes expire, or until
 * the cluster shows that it has not sealed them in time. It keeps no process alive.
 */
export async function keepFundsHeld(key: string, hold: AbandonedHold): Promise<void> {
  if (abandonedHolds.size >= MAX_ABANDONED_HOLDS && !abandonedHolds.has(key)) {
    return;
  }
  abandonedHolds.set(key, hold);
  let expiresAt = Date.now() + hold.lifetimeMs;
  let status: Payment["status"] | "absent" = "signing";
  for (let hasEnded = false; !hasEnded && (status === "signing" || status === "signed");) {
    // All holds are renewed at the same instants.
    await sleep(HOLD_RENEWAL_INTERVAL_MS - (performance.now() % HOLD_RENEWAL_INTERVAL_MS), undefined, { ref: false });
    if (abandonedHolds.get(key) !== hold || Date.now() > expiresAt) {
      break;
    }
    const signal = AbortSignal.timeout(ABANDONED_CALL_TIMEOUT_MS);
    const renewal = hold.renewHold(signal).then(() => false, isRelayRejection);
    if (status === "signing" && performance.now() > hold.sealDeadline) {
      status = await hold.getPayment(signal).then(
        (payment) => {
          // The call may have repeated a payment that was signed long before.
          expiresAt = Math.min(expiresAt, Date.parse(payment.decided_at ?? "") + hold.lifetimeMs || Infinity);
          return payment.status;
        },
        (error: unknown) => (isProblem(error, "not_found") || isProblem(error, "forbidden") ? "absent" : "signing"),
      );
    }
    hasEnded = await renewal;
  }
  if (abandonedHolds.get(key) === hold) {
    abandonedHolds.delete(key);
  }
}
