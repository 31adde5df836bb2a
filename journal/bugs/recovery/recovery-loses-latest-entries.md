# A recovery after three lost voters loses the latest entries

**Found by** the model that designed the recovery. **Open: no fix is possible.**

**How it shows.** Three operators sign a payment while the other two are cut off, and then lose their disks. After the recovery its request ID is unknown, so it counts in
no cap and can be signed again. Policy changes and new wallets, with their keys, are lost in the same way.

**Why no fix exists.** Three connected operators must answer, so an answer can rest on their disks alone. The two survivors hold the same bytes whether or not the payment
was made. Waiting for a fourth disk would stop signing whenever two operators are down.

**What the argument leaves.** It covers only entries that no fourth operator stored: a seal that opened with fast shares is on four disks, of which one survives. It also
forces no wrong answer. That part was fixed: the businesses are frozen, and doubtful payments end as `outcome_unknown`. After the unfreeze, only the clients' records
and the chain can tell a lost ID from a new one.

**Test.** `sim.TestRecoveryKeepsEveryReturnedSignature` is expected to fail.

`sim.TestRecoveryKeepsTheLatestChangesAndRequestIDs` and, for a damaged log, `storage.TestRepairKeepsTheCommittedEntriesAfterADamagedOne` are expected to fail too.

**Later.** `TestRepairKeepsTheCommittedEntriesAfterADamagedOne` is now an ordinary test. ed670892 removed `TestRecoveryKeepsEveryReturnedSignature`. d550c113 removed `TestRecoveryKeepsTheLatestChangesAndRequestIDs`. Those cases are [inherent limits](../../../docs/threat-model.md#lost-data), which name their successors.
