# A node accepted another cluster's data

**Found by** models that tested storage and the operator's tools.

**How it showed.** One operator's wrong backup stopped a shard, or entered everyone's log. After a rehearsal, `init` kept the old `data_dir`, and the new cluster served addresses without keys.

**Cause.** Nothing stored named the cluster. `init` took any log for that of its own interrupted run. A halted leader only tried a transfer, which needs a follower on its log.

**Fix.** The catalog holds the cluster ID, which is compared before anything is written. An older store is examined read-only: the signature of each business's latest change or, without a business, the log's signed requests and its hash chain. One valid finding accepts it, so a cluster that has run on adopted data still opens. An older store with none of these is accepted too. `init` refuses a log beyond the first entry. While another replica is trusted, a halted one campaigns last, and steps down after 400 ms.

**Cost.** Catalog version 3.

**Test.** `e2e.TestCommandsRefuseTheDataOfAnotherCluster`, `storage.TestDataOfAnotherClusterIsRefusedUnchanged`, `sim.TestHaltedReplicaDoesNotKeepTheOthersFromSigning`.
