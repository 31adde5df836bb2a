# Replicas moved to a node that could not serve them

**Found by** a model that tested the operator tools.

**How it showed.** With two operators down, a third added a node that lacked one link, or had a wrong clock. It became the voter of half the shards, which then signed nothing.

**Cause.** A move needed only a responsive sibling that had caught up with the leader.

**Fix.** A node replaces a working voter only if its clock is as good, and it has links to that voter and to every voter that this one hears. The old node checks that before
it starts a move, and the new one before it asks for its promotion, because a copy can take minutes. A rebuild on the same node never waits.

**A late handover.** The old node passed on its right to release only after it had applied the end of the promotion. If it was lost just then, three operators had a voter and signed nothing. It now hands over once it has applied the
start of the promotion, which cannot be withdrawn, and so usually before it acknowledges the end (`sim.TestLossOfTheOldNodeRightAfterAMoveWithTwoOperatorsDown`). Its operator releases nothing for about one more round trip.

**What remains.** If the handover is lost or late and the old node is then lost too, its successor needs the heads of three other operators. With two down, it waits
for one of them or for the old node. Admitting it sooner would let its operator count on both sides of a fork.

No order of the steps avoids this. One node of the operator holds the right to release at any time, and its sibling cannot tell its crash from a partition. With two operators down,
the loss of that node is a third failure. A promotion that waited for the handover would stall in the same way, because it needs the old node's acknowledgement.
`sim.TestLossOfTheOldNodeBeforeItsHandoverWithTwoOperatorsDown` is expected to fail. It also shows that the return of either the old node or a fourth operator ends the stall.

**Cost.** A drain waits while a link is missing, also if another operator refuses it on purpose.

**Test.** `sim.TestReplicaStaysUntilItsSuccessorCanServe`.

**The loss of the new node** during its promotion counts as its operator's failure too, although the old node runs. Seed 930052 of `sim.TestRandomFaultsInSlowClusters` added a wiped
and a restored operator, and elected no leader: the next configuration had three voters, and a marked vote needs four. Three would be safe only until the entry that ends the joint
configuration is appended, one tick later. [A later fix](joint-configuration-elects-no-leader.md) allows that.
