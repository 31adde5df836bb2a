# After two recoveries from one backup, a returning machine stopped the shard

**Found by** a model that tested the recovery's fixes. 6bd499d has it too.

**Symptom.** A machine holds the first recovery's log with a certificate, misses the second recovery, and starts. The four recovered nodes then answered 503, also after it had stopped.

**Cause.** The epoch was the recovery's index, so both logs had the same one, and a second recovery from an older backup even had a lower one. `acceptHead` took the old certificate for current heads of three operators, which looks exactly like a fork.

**Fix.** A plan has a time: that of the newest report, and later than that of every recovery in the reports. Three operators sign it, and epochs are ordered by it, then by index.
The returning certificate is of an earlier epoch and only raises `head_conflict`. The returning replica halts, cannot be promoted, and makes `approve` ask for compared heads.

**Rejected, by reading.**

- Binding heads to the freeze's nonce. The source alone chooses it, so a dishonest source could give two sides different nonces under one plan.
- Ignoring a certificate that only one operator relays. The safety argument of package `fork` needs exactly that message.
- Deriving the Raft term from the time. One message raises a term by at most `maxTermStep`, so empty nodes could not follow.

**Cost.** New versions of the membership and of the stored heads, written only after a recovery. `approve` refuses a report from over 5 minutes ahead of its clock.

**A missed case,** found by a model that tested repeated recoveries: a slow clock or a reused report gave the second plan no later time. `approve` now refuses every report
that is older than the approval it replaces, and needs one from the last hour. So the three operators must approve within that hour.

**Within that hour,** two recoveries could still get one time and term. A plan now exceeds both values of each [stored approval](recovery-ignores-lost-recovery.md) that its source lacks.

**Without any stored approval,** only the clocks can order them. An approver therefore needs its own latest report, which `inspect` records beside the key file, or one from the last minute of its own clock. Two quorums share an operator, so a slow reporter or reused reports no longer lower the time. Requiring the own report always would have stopped recoveries that a script runs on the survivors alone.

**A reporter's clock** may be 5 minutes ahead, which misordered two recoveries within that time. `approve` now waits until its own clock has passed each report's time, so for up to 5 minutes.

**Still open.** Two recoveries are misordered if all three approvers' clocks were ahead at the first and have been set back, or if both are approved within the minute for which another's report counts. No fix exists while every record of the first is lost.
Letting each approver sign its own time was rejected: a dishonest source could then give one plan two epochs.
So the time must follow from the reports alone.
A client of the first log [refuses a log with an earlier time](earlier-log-serves-recovered-clients.md), also one that got no plan.

**Tests.** `sim.TestReplicaOfALostRecoveryStopsNoPayment`, `recovery.TestPlanTimeFollowsReportsAndEarlierRecoveries`, `recovery.TestApproveRejectsOldAndReusedReports`.
For the last case, `recovery.TestSecondRecoveryWithinAnHourGetsALaterTime` and `sim.TestReplicaOfALostRecoveryWithTheSameReportsStopsNoPayment`.
Without stored approvals, `recovery.TestSecondRecoveryWithoutStoredApprovalsGetsALaterTime` and `recovery.TestRecoveryAfterAFastClockWithoutStoredApprovalsGetsALaterTime`. `recovery.TestRecoveryAfterTheApproversFastClockGetsALaterTime` is expected to fail.
