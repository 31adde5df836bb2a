# A missed recovery superseded the last common refusal

**Found by** a model that tested the fixes of recovery plans.

**Symptom.** The first recovery's source ended with a refusal. A later recovery from the original disks made it `outcome_unknown`, which used up the business's cap. So did a restarted fork recovery that changed sides.

**Cause.** The missed plan's inclusive start served as the refusal time, as in [the earlier bug](../forks/fork-supersedes-last-common-refusal.md).

**Fix.** If the origin of a plan is on its log, `inspect` reports a lower bound on the later refusals. A fork's plan stores that bound for each dropped node, valid while the node's head is unchanged.

**Still open.** If the source's `inspect` did not have the plan, no report proves that the refusal is common. It is then superseded, which is the safe error.

**Cost.** New fields in reports and plans. A log that lacks a recovery reads its refusals since each known origin.

**Tests.** `sim.TestReportedMissedRecoveryKeepsTheLastCommonRefusal`, `sim.TestForkRecoveryThatChangesSidesKeepsTheLastCommonRefusal`,
`recovery.TestMissedPlanExcludesRefusalsOnlyIfItsOriginIsOnTheLog`, `recovery.TestDroppedLogKeepsItsRefusalBoundOnlyWithTheSameHead`.
`sim.TestUnreportedMissedRecoveryKeepsTheLastCommonRefusal` is expected to fail.

**Later.** `TestUnreportedMissedRecoveryKeepsTheLastCommonRefusal` is now an ordinary test. The [known issues](../../../docs/known-issues.md) list what is open.
