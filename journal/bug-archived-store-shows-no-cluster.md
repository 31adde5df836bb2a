# A node adopted another cluster's store that had no businesses (partly open)

**Found by** a model that fixed the adoption of other clusters' data, by reading.

**Cause.** A store of an earlier release records no cluster ID. Without a business and without its first log entries, it holds no signature or hash that can be checked, and it was accepted.

**Fix.** If such a store has no anchor, as a wrong backup has none, `init` refuses it, and the node sets it aside and rebuilds.

**Still open.** With its own anchor, it cannot be told from this node's data at an upgrade. Refusing it or setting it aside would destroy shards that have no business yet.
Only its head hash depends on the cluster, and that can be checked only by replaying the archived entries, which the node need not have. A replay where it has them was not built.
`vouch` and `recover` accept it too, because it may be a shard's last copy.

**Cost.** A node's own backup of that kind is rebuilt instead of used.

**Tests.** `storage.TestArchivedBackupOfUnknownOriginIsQuarantined`. `storage.TestAnchoredStoreOfAnotherClusterWithoutBusinessesIsRefused` is expected to fail.
