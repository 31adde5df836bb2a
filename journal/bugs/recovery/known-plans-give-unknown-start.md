# A recovery had an unknown start although every earlier plan was known

**Found by** a model that tested the fixes of recovery plans. It was a regression of [storing approvals](recovery-ignores-lost-recovery.md).

**Symptom.** Two recoveries used one backup, and a third used a disk of the first. `lost_since` was in 1970, and every refusal became `outcome_unknown`.

**Cause.** A missed plan had to continue the source's epoch or another missed plan's. The source's earlier epochs were not considered.

**Fix.** The planner follows the source and all missed plans back to their last common epoch, and takes the earliest start of the plans in between. The start is unknown if one is missing.

**Tests.** `sim.TestRecoveryFromTheFirstOfTwoRecoveredLogsKeepsCommonRefusals`, `recovery.TestLossStartsAtTheFirstMissedRecovery`.
