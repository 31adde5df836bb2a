# `approve` said to start three voters that had missed a recovery

**Found by** a model that tested the fixes of recovery plans.

**Symptom.** A recovered log was lost, and three original machines returned with their old key directories. `approve` said that no recovery is needed, and a paid request ID was signed again.

**Cause.** Only nodes with data were asked for a report, so the two operators that had stored the approval took no part.

**Fix.** Every node reports. While an operator has no report, `approve` names it and says to keep the nodes stopped. It also names such operators beside a plan.

**Still open.** All five key directories can be outdated, and the reports then equal those of a cluster that was never recovered. So even with five reports,
the verdict holds only if no operator has approved such a recovery, and says so. This is the [known issue of lost approvals](recovery-ignores-lost-recovery.md).

**Tests.** `recovery.TestApproveNamesTheOperatorsThatMayKnowAMissedRecovery`. `e2e.TestRecoveryRefusesShardsWithQuorum` has three reports and required the old verdict. It requires the new one.
