# A node took the last copy of a lost shard as replaced

**Found by** a model that tested the [restoration of quarantined data](../quarantined-copies/restart-before-inspect-loses-log.md).

**How it showed.** The only holder of a shard missed a recovery, which listed that shard as lost. It returned with a damaged log, started and quarantined its store. `inspect` then reported no log.

**Cause.** A rebuild does not wait for a lost shard, but its end marked whole copies as replaced.

**Fix.** While a shard is lost, `replaced-copies` names only the other shards of each copy. The node extends the list when the lost shards change. The absence of the rebuild marker hides only a copy that the list does not name.

**Cost.** One line for each shard of such a copy.

**Tests.** `storage.TestRepairRestoresTheReplicaOfALostShard`, `storage.TestRepairRestoresNoReplicaOfAShardThatIsNoLongerLost`, and the model in `storage.TestRepairTakesTheLongestUnreplacedLog`. With more seeds, that model also proved wrong: it took the quarantine of an absent shard, which does nothing, for a dropped replica.
