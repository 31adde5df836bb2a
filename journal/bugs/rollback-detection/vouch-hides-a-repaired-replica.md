# After a vouch, `inspect` reported no log of a partly repaired replica

**Found by** a model that tested the [restoration of quarantined data](../quarantined-copies/restart-before-inspect-loses-log.md), with a fuzzer of the cluster's lifecycle.

**How it showed.** The only survivor moved its log's base past a damaged entry, and waited for a state. After `operator vouch`, `approve` found no log of the shard.

**Cause.** `vouch` changes the store's ID, so the quarantined copy had to be imported. The import compared only last indexes, and the node's own log was the longer one, although it had no state.

**Fix.** A log without a readable state counts as absent. The copy from before its base moved counts even after a finished rebuild, because such a replica stays a voter.

**Cost.** None.

**Test.** `storage.TestRepairRestoresTheEntriesBeforeADiscardedOneAfterAVouch`.
