# A dishonest source of a recovery could omit the freeze

**Found by** a model that reviewed the changed tests, in the simulation.

**How it showed.** The source replaced the entry after the recovery's by an empty one before it started. The other four joined its log, and signed at once. So lost request IDs could be signed again, and lost payments counted against no cap.

**Cause.** Only the source writes the entries with the freeze and the dropped seals, and no other replica required them.

**Fix.** A plan identifies those entries, and each node reads it from its applied approval. A replica stops, before it flushes, unless the freeze and the approved commands take effect in them. No verdict changes.

**What remains.** A node without that approval at its start checks nothing, so the source and two such operators can still sign. The same holds for an earlier release's approval.
No fix was built. It needs the requirement in the recovery's own signed entry, and then a replica cannot simply stop: one that replays the log would never reach the later recovery that repairs it.

**Cost.** One field in a plan. Such a source stops the shard until another recovery.

**Tests.** `sim.TestSourceOfARecoveryCannotOmitTheFreeze`, `sim.TestSourceOfARecoveryCannotOmitDroppedSeals` and `sim.TestRecoveryWithSeveralEntriesStopsNoReplica`. Every simulated recovery runs with the check.
`sim.TestNodesWithoutTheApprovalSignNothingWithoutTheFreeze` is an expected failure.

**Also open, by reading.** A replica checks only the latest recovery of its log. A source that holds an approved but unapplied plan with a later time can use that plan, which turns the check off. It was not reproduced.
