# `inspect` did not restore a replica that `--discard-incomplete` has quarantined

**Found by** a model that tested the operator's tools.

**How it showed.** A node with an incomplete log started with `--discard-incomplete`. The other four lost their disks before it had rebuilt. `approve` then said that no report has a log of the shard, although `data_dir/set-aside-shard-*` had it. Without that start, the recovery kept all 50 checked signatures.

**Cause.** `discardIncompleteShards` called `QuarantineShard`, which lists the copy in `replaced-copies` at once.

**Fix.** It calls `QuarantineDamagedShard`, so the copy counts until the rebuild has finished. That costs nothing.

**Test.** `node.TestRepairRestoresADiscardedReplicaThatWasNotRebuilt`.
