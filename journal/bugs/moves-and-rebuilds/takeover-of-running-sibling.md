# Siblings without a link replaced each other's voters

**Found by** a model that tested the operator tools.

**How it showed.** Two nodes of one operator reached the others, but not each other. After 5 minutes they swapped their replicas, and with two operators down those shards stopped.

**Cause.** A node took a sibling that it did not hear for lost. The successor then got no handover.

**Fix.** A sibling counts as lost only while the shard's leader does not hear it either. If it returns during the copy, the [promotion waits](move-to-unready-node.md).

**Cost.** None.

**Tests.** `placement.TestSiblingThatTheLeaderHearsIsNotReplaced`, and the case "no handover" of `sim.TestReplicaStaysUntilItsSuccessorCanServe`.
