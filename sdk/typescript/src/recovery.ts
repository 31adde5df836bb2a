import { ProblemError } from "./errors.js";
import type { Manifest } from "./manifest.js";
import type { HttpResponse } from "./message.js";
import { hashRecoveryLeaf, verifyReceipt } from "./receipt.js";
import { decodeResponse } from "./transport.js";
import type { Payment } from "./types.js";

/** The time of the latest verified recovery of each shard that has had one, in Unix milliseconds. */
export type RecoveryTimes = Record<number, number>;

/** Is `decodeResponse`, and first raises `times` to a recovery that the response proves. */
export function decodeWithRecovery(
  response: HttpResponse,
  manifest: Manifest,
  shard: number,
  times: RecoveryTimes,
  onRecovery?: (recoveryTimes: RecoveryTimes) => void,
): object {
  try {
    return decodeResponse(response);
  } catch (error) {
    const proof = error instanceof ProblemError ? error.recovery : undefined;
    if (proof && Number.isSafeInteger(proof.time) && proof.time > (times[shard] ?? 0)) {
      verifyReceipt(manifest, shard, JSON.stringify(proof.receipt), () => hashRecoveryLeaf(proof.time));
      onRecovery?.({ ...times, [shard]: proof.time });
      times[shard] = proof.time;
    }
    throw error;
  }
}

/** Gives a refusal that has no receipt the status of an unknown outcome, so that no caller takes it as proof. */
export function convertRefusalBeforeRecovery(payment: Payment): void {
  if (payment.status === "refused" && payment.before_recovery === true) {
    payment.status = "failed";
    payment.reason = {
      code: "outcome_unknown",
      message: "the cluster refused this request ID before a recovery, and a log that was lost may have signed it",
    };
  }
}
