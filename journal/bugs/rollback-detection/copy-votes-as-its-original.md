# A restored copy and its original voted as one replica

A model that tested the operator's tools found it.

**How it showed.** An operator restored a backup on a standby, which signed a payment with two others. After the failback, the original
and the remaining two signed that request ID again: $200 under a cap of $100. No anchor was copied, and nobody vouched.

**Cause.** A restored replica kept the backup's ID unless the leader remembered a later acknowledgement, which a new leader does not. The
original's own anchor still proved it, so it used plain Raft without the entries that the standby had acknowledged.

**Fix.** Data without an anchor handles no Raft message under its stored ID. Once three other voters report and one leads, it joins under a
new ID. The source of a recovery gets a new ID too if it was restored.

| Option | Result |
| --- | --- |
| Drop the ID at the start | Not built. Three operators that have lost only their anchors could no longer vouch. |
| Let the copy vote, but not acknowledge | Not built. Two copies and their originals could elect two leaders in one term. |
| **Keep the ID on the disk, and abstain** | Three rebooted voters beside two copies would lack their fourth vote, so a flag in the copies' reports lets them cast unmarked votes. |

**Cost.** Each restore takes a membership change in every shard. A copy that has its anchor, or a `vouch`, keeps the ID, because it cannot be told
from the original. [Incarnations](original-returns-after-its-image.md) protect against that original.

**Tests.** `replica.TestOriginalReturnsAfterItsCopyHasRun`, `TestRandomRestoresAndFailbacksKeepCommittedEntries`,
`sim.TestOriginalOfARestoredBackupElectsNoLeader`, `TestOriginalOfARecoverySourceElectsNoLeader` and `TestRandomRollbacksWithFailbacks`.
