# One report could exhaust a plan's term or time

**Found by** a model that tested the fixes of recovery plans. It suspected this from the code.

**Symptom.** `approve` signed a plan for a report with an applied plan decades ahead, or with a term of 2^64-1, after which the plan's term overflows.

**Cause.** A plan exceeds each reported term and time. Only the reporter signs those, and nothing bounded them.

**Fix.** A report is rejected if an applied plan is over a day ahead or has a term above 2^32, or if a log has a term above 2^62. A true plan beyond these limits is passed with `--previous`.

**Rejected, by reading.** Requiring three signatures on an applied plan. One operator's approval may be all that survives, and ignoring it would omit a freeze.

**Limits.** A dishonest reporter can still invent a plan, and so cause a freeze and an unknown start, as it can by reporting a halted replica. It can also misstate a plan whose approvals all others have lost.
A log's epoch time has no bound and its term no tighter one, because honest logs can have such values after wrong clocks or a dishonest peer, and could then never be recovered.
Two further bounds were rejected by argument. One that grows with the clock admits terms that an empty node cannot reach in steps of `maxTermStep`. One relative to the source's log
stops nothing, because a reporter becomes the source by claiming the longest log.

**Tests.** `recovery.TestApproveRejectsReportedTermsAndTimesOutOfRange`. `recovery.TestFalseReportLeavesAShardRecoverable` is expected to fail.

`recovery.TestInventedPlanInAReportSupersedesNoEarlierRefusal` is expected to fail too.

**Later.** feba2200 removed `TestFalseReportLeavesAShardRecoverable` and `TestInventedPlanInAReportSupersedesNoEarlierRefusal`. `approve` rejects implausible terms (`recovery.TestApproveRejectsReportedTermsAndTimesOutOfRange`), and a recovery supersedes no refusal.
