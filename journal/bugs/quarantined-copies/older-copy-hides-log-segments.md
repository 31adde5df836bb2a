# `inspect` restored the second of two quarantined replicas without its latest entries

**Found by** further seeds of `storage.TestRepairTakesTheLongestUnreplacedLog`.

**How it showed.** A node quarantined shard 1 and later shard 0. `inspect` restored both, but took shard 0's entries between the two quarantines as damaged, and truncated its log.

**Cause.** A restoration links only the log segments before the store's first. The copies were ordered by name, so the older one could come first, and the segments after its end stayed missing.

**Fix.** The copies are restored from the latest log position to the earliest.

**Rejected, by reading.** Linking every missing segment. A restored backup has its original's store ID and other segments at the same positions, so a copy's segment could hide its own.

**Cost.** None.

**Test.** `storage.TestRepairRestoresReplicasThatWereQuarantinedInAnyOrder`.
