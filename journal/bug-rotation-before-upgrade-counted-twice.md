# A rotation from before the upgrade was counted twice

**Found by** a model that tested the ledger's fixes across an upgrade.

**Symptom.** Key A paid $40 and was rotated to B under the fifth release. After the upgrade an edit brought A back, A paid $1, and the rotation was repeated. B's total was $81.

**Cause.** The link to the successor was the only record of a rotation of entry version 4, and a charge or a further rotation cleared it.

**Fix.** Before that, the key stores the link with the sums that it had passed (`policy.UnstoredRotation`). A rotation subtracts them if one side has the key and the other its successor.

**Rejected.** Storing a `Rotation` late, and moving its sums to the successor's inherited part, would contradict the successor's earlier records and could make a total too low.

**Remainder.** Entry version 4 kept one link for each key, and none after a charge. A chain of its links is followed only while they are intact, as a lost payment follows it. Beyond that a total can be too high, never too low. Once a charge has cleared the link, the two totals equal those of two keys that each paid alone. Only the events differ, and an entry cannot read an unbounded number of them.

**Cost.** About 40 bytes for a key that is used again, and one read for each key that a rotation's search meets.

**Test.** `ledger.TestRotationBeforeTheUpgradeCountsNothingTwice`.

`ledger.TestRollbackBeforeTheUpgradeCountsNothingTwice` expects the failure of the remainder.
