# A rotation from before the upgrade was counted twice

**Found by** a model that tested the ledger's fixes across an upgrade.

**Symptom.** Key A paid $40 and was rotated to B under the fifth release. After the upgrade an edit brought A back, A paid $1, and the rotation was repeated. B's total was $81.

**Cause.** The link to the successor was the only record of a rotation of entry version 4, and a charge or a further rotation cleared it.

**Fix.** Before that, the key stores the link with the sums that it had passed (`policy.UnstoredRotation`). A rotation subtracts them if one side has the key and the other its successor.

**Rejected.** Storing a `Rotation` late, and moving its sums to the successor's inherited part, would contradict the successor's earlier records and could make a total too low.

**Remainder.** Entry version 4 kept one link for each key, and none after a charge. A total can be too high without that link, beyond a chain of 16, or if two keys were rotated to one. Once a charge has cleared the link, the two totals equal those of two keys that each paid alone. Only the events differ, and an entry cannot read an unbounded number of them.

**Chains.** A model that tested the clients found that after A, B and C under the fifth release, a payment of B ended the chain, although B had stored its link. Rotations and lost payments now follow the stored links, and a rotation counts once what two keys of its old side share.

**Totals that were too low.** The seeded tests of that fix found two more faults:

- A line was lowered after its key had stored its link. The refund left `Passed` too high, so the next rotation passed too little. A refund now follows the links that its charge followed, and both adjust `Passed`.
- A line missed the successor once its key had stored the link. It now follows the link if the key has sealed nothing since, or if the latest recovery preceded entry version 5.

If entry version 4 itself has replaced the link, no record names that successor, and a later line misses it. Only the events have that rotation. `ledger.TestLostPaymentCountsForASuccessorThatVersion4HasForgotten` is an expected failure.

**Failed attempt at that.** If the business had a rotation after an earlier release's recovery, a line counted for every key of its wallet. In 400 seeded runs with four keys, the totals that lacked the line fell from 207 to none. But after one ordinary rotation it also counted for all 200 unrelated agents, where today no total is wrong. The stored totals cannot narrow that condition, because a key with one rotation has the same record as a key with two.

Reading the rotations' events would be exact, and was not built. They form a linked list that may lie in history segments, so every replica would load them one after another while the shard's payments wait.

**Cost.** About 40 bytes for a key that is used again, and one read for each key that a rotation's search meets.

**Tests.** `ledger.TestRotationBeforeTheUpgradeCountsNothingTwice`, `TestChainOfRotationsBeforeTheUpgradeCountsNothingTwice`, `TestNoTotalIsTooLowAfterAnUpgradeAndLostPayments`, `TestRefundOfALostPaymentFollowsARotationBeforeTheUpgrade` and `TestLostPaymentCountsForASuccessorFromBeforeTheUpgrade`.

`ledger.TestRollbackBeforeTheUpgradeCountsNothingTwice` expects the failure of the remainder.
