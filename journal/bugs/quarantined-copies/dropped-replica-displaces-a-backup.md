# A dropped replica displaced the backup of the recovered log

**Found by** a model that tested the operator's tools.

**How it showed.** A fork's recovery had dropped an abandoned replica. After a later loss, its operator replaced `data_dir` with a backup and kept `set-aside-*`, as the manual says. `inspect` imported the dropped replica, so a wallet and 50 signatures were lost.

**Cause.** The only record of the drop was `data_dir/replaced-copies`, which the manual does not ask to keep. The replica also [counted as ahead](abandoned-backup-hides-a-recovered-copy.md).

**Fix.** The record is in the copy's own directory.

**Cost.** Dropping a shard writes a file in each quarantined copy.

**Test.** `storage.TestRepairRestoresNoDroppedReplicaInAnotherDataDirectory`.
