# Frequent edits starve payments at long round trips

**Found by** seed 4000013 of `TestRandomFaultsWithScopedCaps` at 19144f6a. The leader's round trip was 240 ms, and a payment waited 2.31 s.

**Cause.** An edit waited at most 500 ms for running rounds. The gate timed out twice before the payment's seal was proposed, and each edit made that seal stale.
A Base payment needs three round trips from one seal to the next.

**Fix.** The gate waits for four round trips, at least 500 ms and at most 1 s. Nothing changes up to a round trip of 125 ms.
Above 330 ms that was still too short. So if an edit has already overtaken a payment, the next edits wait for eight round trips, at most 8 s. With five, 3 of 8 seeds at 600 ms were overtaken again.

**Cost.** Above a round trip of 250 ms, an edit that follows another can take longer than 2 s. A freeze never waits.

**Test.** `sim.TestFrequentEditsDoNotStarveABasePaymentAtLongRoundTrips` and `sim.TestFrequentEditsDoNotStarveABasePaymentAtVeryLongRoundTrips`.
