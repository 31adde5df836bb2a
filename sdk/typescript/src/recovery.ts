import type { Payment } from "./types.js";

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
