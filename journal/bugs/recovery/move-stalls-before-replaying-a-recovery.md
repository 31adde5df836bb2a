# A move stalled if its target restarted before it had replayed a recovery

**Found by** a model that tested the fix for [returned disks](returned-voters-sign-after-recovery.md), which caused it.

**How it showed.** After a finished recovery, with two operators down, the drain waited until a fourth operator returned.

**Cause.** The restarted learner lacked the recovery in its applied approval, so it counted as restored and needed three other operators' reports.

**Fix.** Such a learner takes a new ID once a reporter has the recovery, as it did during an unfinished one. It keeps its ID while it has committed entries to apply,
or if the reporter lists it as a member: it may be a voter that the quorum needs.

**Test.** `sim.TestMoveAfterARecoverySurvivesARestartOfItsTarget`.
