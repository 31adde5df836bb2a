# Without `data_dir/store`, `inspect` ignored the quarantined replicas

**Found by** a model that tested the operator's tools with random faults.

**How it showed.** A survivor had quarantined a replica, and its store was then damaged too. Its operator moved the store elsewhere, as the error advises. `inspect` reported no log, and the recovery lost a wallet and 50 signatures that `set-aside-shard-*` had.

**Cause.** Opening ended with `ErrNoStore` before the import of quarantined replicas.

**Fix.** If a copy has a replica that the node has not dropped, `inspect` creates a store and imports it. That store has no anchor, so a source gets a new replica ID, as a backup does.

**Cost.** The list of replaced copies is lost with the store, so an old copy can be reported. It counts like an old backup.

**Tests.** `storage.TestRepairWithoutAStoreRestoresAQuarantinedReplica` and `storage.TestRepairWithoutAStoreCreatesNoneForDroppedReplicas`.
