# A lost shard blocked key epochs, drains and the platform's lists

**Found by** a model that tested the import of copied states, and by one that tested the operator's tools.

**How it showed.** After a recovery with a lost shard, `epoch approve` refused, `drain` never ended, `business list` stopped at that shard, and `deny-payees list` printed nothing.

**Cause.** Only readiness and backups knew of lost shards.

**Fix.** A node's status names them, and the tools take the word of three operators. An epoch, a drain and the list of businesses skip them. `erase` needs `--abandon-lost-shards`, because a backup that is found later needs the old keys.
`deny-payees list` prints the other shards' list, and then fails with the missing shards.

**What remains.** Shard 0 selects each epoch, so none can start online without it (`sim.TestKeyEpochStartsAfterTheLossOfShardZero` expects that failure). The platform's changes and its confirmation take effect in the other shards, wait for their timeout, and report the lost one.

**Cost.** One field in a node's status.

**Tests.** `e2e.TestKeyEpochFinishesBesideALostShard` and `sim.TestNodeDoesNotWaitForALostShard`.
