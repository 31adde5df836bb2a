# A dishonest source of a recovery could omit the freeze

**Found by** a model that reviewed the changed tests, in the simulation.

**How it showed.** The source replaced the entry after the recovery's by an empty one before it started. The other four joined its log, and signed at once. So lost request IDs could be signed again, and lost payments counted against no cap.

**Cause.** Only the source writes the entries with the freeze and the dropped seals, and no other replica required them.

**First fix.** Each node read the required entries from its applied approval, and stopped its replica without them. That left two ways to sign, both reproduced in the simulation: two operators without the approval, and a source that uses an abandoned plan with a later time.

**Fix.** The recovery's own signed entry has a hash of the required commands, which the membership keeps until it has three voters. The ledger stores the hash of the commands that took effect after a freeze. A learner signs its promotion only if the two are equal, and that signature covers the hash. Only voters sign payments.
No replica stops, so an empty node can replay such a log up to the recovery that repairs it. A node with the approval also rejects another plan with the same time.

**Rejected, by reading.** Letting the ledger ignore commands until the freeze, which would still open the uncommitted seals.

**A copy as `data_dir`.** `--copy-from` skips a state that claims the freeze, but `apply` also accepts another node's copy as the whole `data_dir`, and that signed without a freeze in the simulation. It now quarantines such a replica (`sim.TestCopyAsDataDirectoryCannotClaimTheRecoverysFreeze`). The source's own state misleads nobody (`sim.TestSourcesOwnStateCannotClaimTheRecoverysFreeze`).

**Still open.** The forger also writes the copy's replica ID and membership. Without an ID it equals the node's own backup, which `apply` does not verify. No guide uses a copy in that way.
Checking all data without an anchor was built, and passed the simulation's tests of copies and recoveries. It was dropped: every recovery from backups would verify every payment, which can take days and needs all segments, and an earlier approval would quarantine each later backup. `sim.TestCopyThatPassesAsABackupCannotClaimTheRecoverysFreeze` is an expected failure.

**Limit.** A recovery that an earlier release has applied has no hash in its signed entry.

**Cost.** A new kind of membership change, a prefix of the membership during a recovery, and a field in the ledger's metadata from entry version 5. Such a source stops the shard until another recovery.

**Tests.** `sim.TestSourceOfARecoveryCannotOmitTheFreeze`, `sim.TestSourceOfARecoveryCannotOmitDroppedSeals`, `sim.TestNodesWithoutTheApprovalSignNothingWithoutTheFreeze`, `sim.TestSourceOfARecoveryCannotEvadeTheAppliedPlanWithAnAbandonedOne` and `sim.TestRecoveryWithSeveralEntriesStopsNoReplica`.
