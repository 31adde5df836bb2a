# A node adopted another cluster's store that had no businesses

**Found by** a model that fixed the adoption of other clusters' data, by reading.

**Cause.** A store of an earlier release records no cluster ID. Without a business and without its first log entries, it holds no signature or hash that can be checked, and it was accepted.

**Fix.** If such a store has no anchor, as a wrong backup has none, `init` refuses it, and the node sets it aside and rebuilds.

The hash chain starts from the cluster ID. So the node also replays the first committed entries, from its log or its archives, up to the first index whose hash the state has, and compares the two. That shows the origin with or without an anchor.

**With its anchor and without those entries,** it cannot be told from this node's data at an upgrade. Only its hashes depend on the cluster, and release 3908c69 stores no signed head. On real processes, such a store of a higher term won the election, and the whole shard stopped serving.
A node now refuses it and changes nothing. `vouch` accepts it and records the cluster ID, so no shard without a business is destroyed. `recover` and a stopped node's `backup` accept it too, because it may be a shard's last copy.

**First attempt.** It also refused the own, complete logs of three stopped nodes of release 3908c69, whose states were past the stored commit index. The replay now includes uncommitted entries, where only a match counts.

**Cost.** A node's own backup of that kind is rebuilt instead of used, unless it has those entries, and its own store needs one `vouch`. If `archive_dir` holds an earlier cluster's archives, the node refuses its own store of that kind, and changes nothing.

**Tests.** `node.TestReplayShowsTheOriginOfAStoreWithoutBusinesses`, `node.TestReplayOfUncommittedEntriesShowsOnlyThisCluster`, `storage.TestArchivedBackupOfUnknownOriginIsQuarantined` and `storage.TestAnchoredStoreOfAnotherClusterWithoutBusinessesIsRefused`. One case of `storage.TestStoreWithoutClusterIDRecordsIt` had the last test's input and expected the adoption. One of its shards now shows this cluster.
