# A recovery that was begun again charged an earlier day

**Found by** a model that tested the operator's tools.

**How it showed.** The surviving log ended before midnight with a payment that the lost part signed afterwards. After two `apply` runs from that source, $550 were signed under a $300 cap.

**Cause.** The first freeze made the payment overdue for the next entry. That was the second freeze, which has no stamp either, so it charged the surviving log's day.

**Fix.** An entry without a stamp ends no overdue payment.

**Cost.** None.

**Test.** `ledger.TestRestartedRecoveryChargesTheCurrentDay`.
