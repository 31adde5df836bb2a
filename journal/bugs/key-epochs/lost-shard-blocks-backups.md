# A lost shard blocked every backup of the other shards

**Found by** a model that tested the import of copied states.

**How it showed.** After a plan with a lost shard, each rebuilt node refused `operator backup`, and all nodes answered `/readyz` with 503.

**Cause.** Nodes waited for a replica of every shard.

**Fix.** Approvals must agree on the lost shards, and a node takes them from its latest applied one. It does not wait for such a shard unless some node shows a voter of it. [Key epochs and drains](lost-shard-blocks-epochs-and-drains.md) followed.

**Rejected.** Starting the shard empty: a backup that is found later could then no longer restore its wallets.

**Cost.** None.

**Tests.** `sim.TestNodeDoesNotWaitForALostShard`.
