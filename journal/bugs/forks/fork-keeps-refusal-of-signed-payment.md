# After a fork recovery, a signed payment read `refused`

**Found by** a model that tested repeated recoveries.

**Symptom.** The kept side had refused a payment that the dropped side signed, and the refusal stayed.

**Cause.** Only uncommitted refusals were superseded. Likewise, a recovery that was begun again trusted the commit index that its lost first source had announced.

**Fix.** Refusals are superseded from the fork's start on. All of them are if that is unknown, or if a report has the term of a recovery whose freeze the source lacks.

**Cost.** With an unknown start, every refusal of the shard is superseded, [in steps](../recovery/recovery-entry-is-unbounded.md). They [count against the caps](../reconciliation/lost-cap-increase-exceeds-cap.md).

**A missed case** was a [lost recovery from an older backup](../recovery/recovery-ignores-lost-recovery.md).

**Tests.** `sim.TestRandomRepeatedRecoveries`, `ledger.TestLossOfUnknownStartSupersedesEveryRefusalOfVersion2Logs`, `ledger.TestSupersededRefusalsChargeTheBusinessInFull`.
