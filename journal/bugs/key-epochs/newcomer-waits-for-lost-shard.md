# A newcomer waited for a lost shard

**Found by** a model that tested the operator's tools.

**How it showed.** After a recovery had lost a shard, the nodes of a new operator answered `/readyz` with 503 for ever.

**Cause.** A node knew of [lost shards](lost-shard-blocks-epochs-and-drains.md) only from its own applied approval, which a newcomer or a rebuilt node lacks.

**Fix.** A peer's status lists the lost shards, and a node accepts the word of three operators. It does not store that, so it needs them again after a restart.

**Cost.** One list in a peer's status.

**Test.** `sim.TestNodeWithoutAnApprovalLearnsOfALostShardFromThreeOperators`.
