# Three operators were up, and one lagged behind what two rebuilt ones could serve

**Found by** a model that tested consensus, as the remainder of [an earlier fix](three-voters-cannot-catch-up.md).

**How it showed.** One operator was down while two were rebuilt or moved, and returned as the last two failed. If it lacked over 1 MiB of the log, or entries that a signer
had archived, nothing was signed until a fourth operator started.

**Cause.** A new checkpoint needs three signers. The rebuilt nodes had each held one with three signatures, and deleted it after the installation.

**Fix.** While another operator is absent or lacks the entries before it, a replica keeps the downloaded stream and its signatures, and offers them with a
`CheckpointCertificate`. A replica with data takes one after 2 s without three new signatures. It verifies the signatures, the digest, and that the state extends its own log, as for any
checkpoint. The holder removes it once all others have passed it, if its log does not continue it, or when any task lacks disk space.

**Cost.** The state's size again on disk during such an outage, in `store/checkpoints`, and one message in protocol 11.
A dishonest operator can replay a certificate from a log that a recovery has dropped, to a replica that missed the recovery. That replica then conflicts with the leader, like any survivor of that log.

**After a key epoch** the retained signatures are void, because three stolen old keys could otherwise forge a state. The holder then downloads a new checkpoint from three other operators, and retains it without installing it
(`sim.TestRetainedCheckpointIsRenewedAfterAKeyEpoch`, `e2e.TestLaggingOperatorInstallsACheckpointThatWasRenewedAfterAKeyEpoch`). That costs one more download for each such shard and epoch.

**What remains.** The shard still waits for a fourth operator if both nodes have freed the space or archived the later log, or if no fourth ran since the key epoch. No running node then has the entries, or a state with three valid
signatures. Two signatures cannot suffice, because two dishonest operators could then give the third a forged policy, and sign with it. To keep the copy on a full disk would stop the holder itself.
`sim.TestLaggingOperatorCatchesUpAfterTheRetainedCheckpointsAreUseless` and `sim.TestLaggingOperatorCatchesUpRightAfterAKeyEpoch` are expected failures.

**Tests.** `sim.TestLaggingOperatorCatchesUpAfterOneSignerHasArchived`, `sim.TestThreeUpgradedOperatorsSignAfterMovesDuringTheUpgrade`, `sim.TestRetainedCheckpointOutlastsRestartsAndEndsWithTheOutage`,
`e2e.TestLaggingOperatorInstallsTheCheckpointThatARebuiltOneRetains`, `checkpoint.TestRetainedCheckpointNeedsThreeSignaturesAndANewerIndex`, `storage.TestRetainedSpoolOutlastsARestartButNoLackOfSpace`.
