# A start before `recover inspect` lost a damaged survivor's log

**Found by** a model that tested the fixes of the ledger and the recovery.

**Symptom.** The only survivor had one damaged record, and started once before the operators stopped it. `approve` then found no log of the shard. With another operator's backup, 100 of 100 request IDs were signed again.

**Cause.** A running node expects its peers to repair it. It moves the log's base past a committed entry, which leaves an earlier state unusable, quarantines the replica for an uncommitted entry, and quarantines the store if the log's end is unknown. It kept a copy each time, but `inspect` read none of them. `inspect` also quarantined a replica that it could not describe, so a second run with more archives had nothing to repair.

**Fix.** `storage.OpenAndRepair` first reverts those steps where nothing has replaced the data:

- A log without a usable state gets the base, the segments and the state of its copy. It keeps its later entries and its vote.
- A replica that was quarantined for damage returns as an incomplete log, unless its successor has its committed entries. The rebuild marker names those copies, so a replica that a recovery has dropped does not return.
- A quarantined store replaces one that has no entry, and counts as a restored backup.

**Remainder.** A store that has obtained any entry since its quarantine is kept whole, so the copy's other shards count only if an operator restores it as a backup. A replica that an earlier release has quarantined is not in the marker.

**Cost.** `inspect` verifies a state twice if its shard has such a copy. The rebuild marker is no longer empty.

**Tests.** `storage.TestRepairRestoresTheEntriesBeforeADiscardedOne`, `storage.TestRepairRestoresAQuarantinedReplica`, `storage.TestRepairRestoresADamagedReplicaOnlyOnce` and `storage.TestRepairRestoresAQuarantinedStoreUnlessItIsReplaced`.

`storage.TestRepairRestoresTheShardsThatOnlyAQuarantinedStoreHas` expects the first remainder.
