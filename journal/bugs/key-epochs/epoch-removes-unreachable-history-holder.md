# An epoch removed the last holder of a segment while that holder's state was unknown

**Found by** a model that tested the operator's tools.

**How it showed.** Four operators lacked a history segment, and the fifth's node or bucket was down. `approve` and `start` replaced the fifth, and the retry of an old payment then got 503.

**Cause.** The [checks of the history](epoch-removes-last-history-holder.md) refused only if the departing operator was a known holder.

**Fix.** Without three complete continuing operators, the departing one counts as a holder until it reports that it lacks exactly the segments that the continuing node lacks.
`--abandon-unconfirmed` overrides that, for an operator that is gone.

| Attempt | Result |
| --- | --- |
| Report whether a replica lacks any segment | A departing operator that lacked one segment was removed with the last copy of another. |
| Report the list of missing segments | Not built. A rebuilt node lacks millions, and the status is sent many times a second. |
| Report a digest of that set | Kept. Replicas copy from each other until both lack only what neither has, so equality is enough. The departing operator's digest leaves out damaged objects, whose other pages may be the last. |

**Second fix.** One equal digest cleared its operator, although a drained node with a local store could still have the last copy. A model that reviewed the first fix found that.
Now every node of the departing operator must report an equal digest. So if a segment is lost everywhere, removing an operator with several nodes needs `--abandon-unconfirmed`.

**Cost.** One to ten bytes for each shard in a peer's status. If a segment is lost everywhere, a replacement also waits until the departing operator has copied what it lacks.

**Tests.** `sim.TestReplacementWaitsForAStoppedOperatorThatHasTheLastSegments`, `sim.TestReplacementWaitsForTheLastCopyAtAnIncompleteOperator`,
`sim.TestReplacementWaitsForTheLastCopyAtADrainedNode`, `history.TestDigestsShowWhetherAnotherReplicaHasAMissingSegment` and `health.TestDepartingOperatorWithUnknownHistoryCountsAsAHolder`.
