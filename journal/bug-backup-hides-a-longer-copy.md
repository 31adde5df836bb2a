# `inspect` prefers a restored backup to a longer quarantined replica

**Found by** a model that tested the operator's tools.

**How it showed.** The only survivor started with a damaged entry, and quarantined a copy of its replica. Its operator replaced `data_dir/store` with a backup, and kept `set-aside-*`. `inspect` reported the backup's 29 entries instead of about 135, and the recovery lost a wallet that the copy had. Without the backup, the wallet survived.

**Cause.** The backup has the copy's store ID and generation. `restoreQuarantinedShards` compares the logs only if the store lacks that generation, or has moved its base past the copy's. Removing `replaced-copies` did not change the result.

**Open.** No fix has been tried. The backup's log positions can overlap the copy's, so its segments [cannot simply be linked](bug-older-copy-hides-log-segments.md).

**Test.** `storage.TestRepairPrefersAQuarantinedReplicaToAnOlderBackupOfIt` expects the failure.
