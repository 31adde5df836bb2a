# The manual's rule for repeated events dropped new ones

**Found by** a model that tested recoveries.

**Symptom.** After a 409, a consumer skipped the recovery's freeze, or the second signature of a lost request ID.

**Cause.** The rule compared only IDs and statuses, which a lost event can share with a new one.

**Fix.** A consumer compares every field but `sequence`, or [all of `payment`](event-deduplication-repeats-payment.md), and never skips a freeze with `lost_since`: two recoveries from one backup give equal freezes.

**Cost.** A consumer sees the freezes of earlier recoveries again.

**Test.** `ledger.TestOnlySurvivingEventsRepeatAfterARecovery` checks the property that the rule needs. No code changed.
