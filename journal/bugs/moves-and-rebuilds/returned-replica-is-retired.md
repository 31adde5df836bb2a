# A returning machine deleted the only record of signed payments

**Found by** a model that tested the operator's tools. 6bd499d has it too.

**Symptom.** An operator joined a recovery with a new node. When its old machine returned, that one handed over its replica and deleted it. No alarm was raised, and none of its 10 lost payments was listed.

**Cause.** Three reports of a successor on another node removed the replica at once, before its replay had reached the entries that conflict. After two recoveries it could not see the conflict at all.

**Fix.** Removal waits for the replay, so a node that is killed during a drain also archives all its entries. A replica that has missed a recovery is not removed, but joins as a learner, which succeeds only if the recovery dropped none of its entries.

**Cost.** A harmless returning replica can take over from its sibling once.

**Tests.** `sim.TestReplicaFromBeforeARecoveryIsNotRetired`, `replica.TestReplacedReplicaIsRemovedOnlyAfterItsReplay`.
