# A TypeScript purchase repeated a payment that stayed `approved` without a pause

**Found** during the fixes of the purchases. The commits name no finder.

**How it showed.** No run is recorded. By the code, the purchase would call the seller and the cluster in a tight loop.

**Cause.** The loop waits for the approvers' decision, which returns at once for an `approved` payment.

**Fix.** It first waits for `RESUBMIT_DELAY_MS`, as a plain payment does.

**Cost.** None.

**Test.** None.
