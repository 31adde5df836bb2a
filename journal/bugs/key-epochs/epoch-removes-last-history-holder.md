# `epoch start` and `approve --offline` did not check the copies of history segments

**Found by** a model that fixed [the same check in `approve`](../storage/unlisted-store-counts-as-complete.md).

**How it showed.** Two operators were rebuilt after the approvals, and had not copied their segments. `start` then removed one of the three holders.
With the departing operator down, `approve` passed too.

**Cause.** Only the online `approve` looked at segments, up to 24 hours before the epoch.

**Fix.** For a successor that removes an operator, a node is not ready while its voter may lack segments that another node reports. Three continuing operators must be
ready. `approve --offline` lists the node's own store, and refuses a missing segment unless the manifest has `--abandon-unconfirmed`.

**Cost.** A replacement waits while the stores of two continuing operators are down. `approve --offline` needs the bucket's credentials.

**Limit.** Peers report completeness for a whole node. With `--abandon-unconfirmed`, a segment that is lost everywhere therefore disables the online check for that node's other shards too.

**Tests.** `sim.TestReplacementWaitsForThreeContinuingCopiesOfTheHistory`, `sim.TestSegmentThatNoOperatorHasPreventsNoReplacement`, `e2e.TestOfflineReplacementNeedsTheApproversHistorySegments`.

**Later.** `sim.TestLostSegmentOfAnotherShardSkipsNoCheckOfTheHistory` is an expected failure for that limit.
