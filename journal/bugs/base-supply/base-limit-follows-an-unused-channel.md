# The Base limit follows an unused OT channel

**Found by** a model that recorded random faults under load, and traced by another.

**How it showed.** After restarts with an operator down, Base payments waited up to 9.9 s on idle cores. One leader admitted 14 at a time, with 558 waiting.

**Cause.** `estimateOTRate` counted a pair as exhausted only if this node's direction was. After a peer's restart often only the peer's is, and the estimate was then the rate of an unused channel: 50 a second against a real 5,000. Any measured rate also follows the demand that the limit admits, so a low one could not rise.

**Fix.** The estimate counts the peer's report. `intake.paymentLimit` also raises the limit while payments wait and the running ones take less than 200 ms and five round trips, and lowers it to the estimate otherwise.

**Cost.** None measured. A burst of stored retries can raise the limit for about one latency.

**Tests.** `shard.TestOTRateIsThatOfThePairWhichOnlyThePeerHasExhausted`, `intake.TestLowPaymentLimitRisesWhileTheNodeHasCapacity`, `intake.TestAccuratePaymentLimitDoesNotRise`.
