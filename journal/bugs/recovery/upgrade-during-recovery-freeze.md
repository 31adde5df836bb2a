# After an upgrade during a recovery's freeze, a lost payment was signed again

**Found by** a model that tested the operator's tools.

**How it showed.** 6bd499d recovered a shard, and the nodes were upgraded before a business had reconciled. The new steps then left a lost payment waiting for approval, and it was signed a second time.

**Cause.** Only a freeze in an entry of version 3 marked the business. The changelog asked for all unfreezes before an upgrade, which operators cannot bring about.

**Fix.** The switch to version 3 marks each business whose policies have been frozen ever since a recovery, and ends its reservations with an unknown outcome.
A model that tested this found that the payments which 6bd499d had refused during the freeze still read `refused`, and that the freeze had no `lost_since`. The switch now supersedes those refusals, and sets that time.

**Still open.** Another model showed that refusals and seals from before that freeze stay as they are, and that `lost_since` is too late after a fork. 6bd499d stored neither its source's commit index nor
the fork's start, so the only sound bound would supersede every refusal of the business at an upgrade. `ledger.TestUpgradeSupersedesTheUncommittedRefusalsOfAnEarlierRecovery` is expected to fail.

**Cost.** That entry reads the latest policies of each frozen business. The superseded refusals count against the caps of the day of the upgrade.

**Test.** `ledger.TestRecoveryFreezeOfEntryVersion2SignsNoLostPayment`.

`ledger.TestUpgradeCoversTheSealsBeforeTheFreezeOfAnEarlierRecovery` is expected to fail for the seals and `lost_since`.

**Later.** d550c113 removed `TestUpgradeSupersedesTheUncommittedRefusalsOfAnEarlierRecovery` and `TestUpgradeCoversTheSealsBeforeTheFreezeOfAnEarlierRecovery`. The bug is still open, and `ledger.TestPaymentsBeforeARecoveryOfVersion2AreMarked` is an expected failure for the refusals and seals.
