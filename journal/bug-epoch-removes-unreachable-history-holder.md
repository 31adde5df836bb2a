# An epoch removed the last holder of a segment while that holder's state was unknown

**Found by** a model that tested the operator's tools.

**How it showed.** Four operators lacked a history segment, and the fifth's node or bucket was down. `approve` and `start` replaced the fifth, and the retry of an old payment then got 503.

**Cause.** The [checks of the history](bug-epoch-removes-last-history-holder.md) refused only if the departing operator was a known holder.

**Fix.** Without three complete continuing operators, the departing one counts as a holder until it reports missing segments of that shard. `--abandon-unconfirmed` overrides that, for an operator that is gone.

**What remains.** Operators report whether they lack segments, not which. A departing operator that lacks one segment may still have the last copy of another. No fix was tried yet, and
`sim.TestReplacementWaitsForTheLastCopyAtAnIncompleteOperator` expects the failure.

**Cost.** One byte for each shard in a peer's status.

**Tests.** `sim.TestReplacementWaitsForAStoppedOperatorThatHasTheLastSegments` and `health.TestDepartingOperatorWithUnknownHistoryCountsAsAHolder`.
