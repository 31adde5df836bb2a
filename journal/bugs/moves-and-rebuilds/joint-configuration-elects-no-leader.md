# Four running voters elected no leader during a move

**Found by** a random simulation, as [a remainder of another fix](move-to-unready-node.md).

**How it showed.** One operator was down, a move's new node was lost during its promotion, and the leader rebooted. The shard stayed down.

**Cause.** Both halves of the joint configuration needed three unmarked votes or any four, and the next one had three, one of them marked.

**Fix.** Such a quorum of the current voters proves that the candidate has every committed entry. If its log has no later membership entry, the next voters have never acted alone, and
any majority of them suffices.

**Cost.** None.

**Limit.** Once the entry that ends the joint configuration is appended, three voters remain, and [a reboot among three](../rollback-detection/reboot-looks-like-restore.md) needs a fourth or `vouch`. The old node's vote cannot count. The leader, the new node and the absent operator may have committed later entries alone, which a restored leader would lack. A model that ran the scripted simulations with other seeds met this limit in 13 of 199. `sim.TestLossOfTheNewNodeAtTheEndOfItsMoveBesideAReboot` is an expected failure.

**Tests.** `sim.TestLossOfTheNewNodeDuringItsPromotionBesideAReboot`, `replica.TestMarkedVoteOfTheNextVotersCountsOnlyBeforeTheirChange`.
