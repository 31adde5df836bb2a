# A start before `recover inspect` lost a damaged survivor's log

**Found by** a model that tested the fixes of the ledger and the recovery.

**Symptom.** The only survivor had one damaged record, and started once before the operators stopped it. `approve` then found no log of the shard. With another operator's backup, 100 of 100 request IDs were signed again.

**Cause.** A running node expects its peers to repair it. It moves the log's base past a committed entry, which leaves an earlier state unusable, quarantines the replica for an uncommitted entry, and quarantines the store if the log's end is unknown. It kept a copy each time, but `inspect` read none of them. `inspect` also quarantined a replica that it could not describe, so a second run with more archives had nothing to repair.

**Fix.** `storage.OpenAndRepair` first reverts those steps where nothing has replaced the data:

- A log without a usable state gets the base, the segments and the state of its copy. It keeps its later entries and its vote.
- A quarantined replica returns as an incomplete log, unless its successor has its entries.
- A quarantined store replaces one that has no entry, and counts as a restored backup.

**Missed cases,** found by a model that reviewed that fix. A store that had obtained any entry since its quarantine was kept whole, so the copy's other shards were lost. So were a replica that an earlier release had quarantined, and one from before `operator vouch`, which changes the store's ID. The fix had listed the copies that count, and had [another rule](inspect-revives-a-replaced-store.md) for whole stores.

**One rule.** Every quarantined replica counts until the node finishes a rebuild or drops that shard. `replaced-copies` [lists the others](backup-hides-a-longer-copy.md), so the copies of earlier releases count without a conversion. `inspect` repairs a clone of a copy with another store ID, and imports each log that is ahead. The node's rebuilt replicas stay voters.

**Rejected, by reading.** Swapping the old store in and importing from its successor, which would cost the rebuilt replicas their votes.

**Cost.** `inspect` verifies each copy that counts, and an import needs the replica's size in free space. If an earlier release's recovery dropped a replica and the node has not obtained that shard since, it is reported like an old backup.

**Tests.** `storage.TestRepairTakesTheLongestUnreplacedLog` is a seeded model of the rule. The cases are in `node/storage/restore_test.go` and `restorecopy_test.go`, such as `storage.TestRepairRestoresTheShardsThatOnlyAQuarantinedStoreHas`.
