# A node adopted another cluster's store that had no businesses (partly open)

**Found by** a model that fixed the adoption of other clusters' data, by reading.

**Cause.** A store of an earlier release records no cluster ID. Without a business and without its first log entries, it holds no signature or hash that can be checked, and it was accepted.

**Fix.** If such a store has no anchor, as a wrong backup has none, `init` refuses it, and the node sets it aside and rebuilds.

The hash chain starts from the cluster ID. So the node also replays the first committed entries, from its log or its archives, up to the first index whose hash the state has, and compares the two. That shows the origin with or without an anchor.

The replay includes uncommitted entries, where only a match counts, because a stopped node of release 3908c69 can have a state past its stored commit index.

**Still open.** With its anchor and without those entries, it cannot be told from this node's data at an upgrade. Only its hashes depend on the cluster, and release 3908c69 stores no signed head. On real processes, such a store of a higher term won the election, and the whole shard stopped serving.
`vouch` and `recover` accept it too, because it may be a shard's last copy. The peers' logs were not tried: the store opens before the node has links.

**Failed attempt.** 58b51dec refused every such store until `operator vouch`. A node's own data of a released format then no longer opened at an upgrade, which needs no mistake, while the bug needs another cluster's data and its anchor. The refusal was undone.

**Cost.** A node's own backup of that kind is rebuilt instead of used, unless it has those entries. If `archive_dir` holds an earlier cluster's archives, the node refuses its own store of that kind, and changes nothing.

**Tests.** `node.TestReplayShowsTheOriginOfAStoreWithoutBusinesses`, `node.TestReplayOfUncommittedEntriesShowsOnlyThisCluster` and `storage.TestArchivedBackupOfUnknownOriginIsQuarantined`. `storage.TestAnchoredStoreOfAnotherClusterWithoutBusinessesIsRefused` is expected to fail.
