# `inspect` preferred a restored backup to a longer quarantined replica

**Found by** a model that tested the operator's tools.

**How it showed.** The only survivor started with a damaged entry, and quarantined a copy of its replica. Its operator replaced `data_dir/store` with a backup, and kept `set-aside-*`. `inspect` reported the backup's 29 entries instead of about 135, and the recovery lost a wallet that the copy had. Without the backup, the wallet survived.

**Cause.** Two facts about the lost store were applied to its backup.

- The backup has the copy's store ID, so it counted as the copy's successor. Its log was never compared with the copy's. If it lacked that generation, it got the copy's log without its segments.
- `data_dir/replaced-copies` said that the copy had been replaced, although the replacement was gone.

**Fix.** A store without an anchor imports from a repaired clone of each copy, as one with another store ID does. The list of the copies that a rebuild has replaced is in the store directory, and so in its backups. Each copy [lists its own dropped replicas](dropped-replica-displaces-a-backup.md), which never return.
A seeded model then found that a backup without replicas does not count as restored. It now gets a new store ID and the rebuild marker when it opens.

**Failed attempt.** Reading only the lists of the store and of `set-aside-store-*`. With 3,000 seeds, `storage.TestRepairTakesTheLongestUnreplacedLog` revived replaced copies, because `inspect` had moved their list to `set-aside-empty-*`.

**Rejected, by reading.** Ignoring the list whenever the store is a backup. A halted replica can have both a recovery's term and a longer, abandoned log, and would displace a backup of the recovered one.

**Cost.** Without an anchor, `inspect` needs a quarantined replica's size in free space, where it used to link it.

**Limit.** An older store that is restored together with its anchor still counts as the copy's successor. The anchor must never be restored.

**Tests.** `storage.TestRepairPrefersAQuarantinedReplicaToAnOlderBackupOfIt`, `storage.TestRepairPrefersTheEntriesBeforeADiscardedOneToAnOlderBackup`, and the model `storage.TestRepairOfABackupTakesTheLongestLogThatItHasNotReplaced`, which also passed 3,000 seeds.

**Later.** `storage.TestRepairPrefersAQuarantinedReplicaToAnOlderStoreWithItsAnchor` is an expected failure for that limit.
