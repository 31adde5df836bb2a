# A dishonest source of a recovery could omit the freeze

**Found by** a model that reviewed the changed tests, in the simulation.

**How it showed.** The source replaced the entry after the recovery's by an empty one before it started. The other four joined its log, and signed at once. So lost request IDs could be signed again, and lost payments counted against no cap.

**Cause.** Only the source writes the entries with the freeze and the dropped seals, and no other replica required them.

**First fix.** Each node read the required entries from its applied approval, and stopped its replica without them. That left two ways to sign, both reproduced in the simulation: two operators without the approval, and a source that uses an abandoned plan with a later time.

**Fix.** The recovery's own signed entry has a hash of the required commands, which the membership keeps until it has three voters. The ledger stores the hash of the commands that took effect after a freeze. A learner signs its promotion only if the two are equal, and that signature covers the hash. Only voters sign payments.
No replica stops, so an empty node can replay such a log up to the recovery that repairs it. A node with the approval also rejects another plan with the same time.

**Rejected, by reading.** Letting the ledger ignore commands until the freeze, which would still open the uncommitted seals.

**A copy as `data_dir`.** `--copy-from` skips a state that claims the freeze, but `apply` also accepts another node's copy as the whole `data_dir`, and that signed without a freeze in the simulation. It now quarantines such a replica (`sim.TestCopyAsDataDirectoryCannotClaimTheRecoverysFreeze`). The source's own state misleads nobody (`sim.TestSourcesOwnStateCannotClaimTheRecoverysFreeze`).

**A copy that passes as a backup.** The forger also writes the copy's replica ID and membership, and without an ID it equals the node's own backup. `apply` now checks the freeze in all data without an anchor, which reads only the state's metadata. It refuses such a state from before the plan's term, which may be an honest backup that no report describes. It quarantines a later one, and the next `inspect` restores that unless the node has rebuilt it. So an earlier approval that is applied to a later backup loses nothing. The tests are `sim.TestCopyThatPassesAsABackupCannotClaimTheRecoverysFreeze` and `sim.TestBackupFromBeforeThePlansTermCannotClaimItsFreeze`.

**Still open.** Such a copy's policies and payments are not verified. No guide uses a copy in that way.
Verifying all data without an anchor was built, and passed the simulation's tests of copies and recoveries. It was dropped as worse than the bug: every recovery from backups would verify every payment, which can take days and needs all segments. A mark that only the node can write would not help, because snapshots and the backups of earlier releases lack it.
Two narrower checks were rejected by reading. Verifying only the policies still needs every segment, because they follow from the chain of all events. Skipping a state whose segments are missing lets the forger name a missing one. `sim.TestCopyThatPassesAsABackupHasNoForgedPolicy` is an expected failure.

**Limit.** A recovery that an earlier release has applied has no hash in its signed entry.

**Cost.** A new kind of membership change, a prefix of the membership during a recovery, and a field in the ledger's metadata from entry version 5. Such a source stops the shard until another recovery.

**Tests.** `sim.TestSourceOfARecoveryCannotOmitTheFreeze`, `sim.TestSourceOfARecoveryCannotOmitDroppedSeals`, `sim.TestNodesWithoutTheApprovalSignNothingWithoutTheFreeze`, `sim.TestSourceOfARecoveryCannotEvadeTheAppliedPlanWithAnAbandonedOne` and `sim.TestRecoveryWithSeveralEntriesStopsNoReplica`.
