# A reconciliation stalled its shard

**Found by** a model that collected the known limits.

**How it showed.** The last part of a list took 0.6 s for each 50,000 dropped seals, which outlasts an election timeout.

**Cause.** One entry charged the business's whole queue, and first loaded the event of each payment.

**Fix.** That entry charges 2,000, and so does each later one until the queue is empty. The steps read no event. Until then an unfreeze gets 429, which the clients retry. Another recovery ends the steps, so that a waiver cannot cover what it reports.

**Rejected.** `quota_exceeded` for that unfreeze: on real processes the command line exited at once. With `overloaded`, reconciling and unfreezing after 12,000 dropped payments took 2.2 s in one run.

**Cost.** A rule of entry version 5, and two tagged fields.

**Tests.** `ledger.TestReconciliationChargesDroppedSealsInBoundedSteps` and `ledger.TestRecoveryEndsTheStepsOfAReconciliation`.
