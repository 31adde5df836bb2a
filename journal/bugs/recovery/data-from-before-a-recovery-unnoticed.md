# Data from before a recovery went unnoticed

**Found by** a model that tested the operator's tools, and for backups by a model that fixed the recovery.

**Symptom.** A machine that returned after the recovered log had passed its own was "catching up" for good, with no alarm, and `approve` saw no need for a recovery. A wipe would have destroyed
the only record of signed payments. In a later recovery, `approve` took such data or its backup for a lagging replica.

**Cause.** A head above the applied index always counted as ahead, and heads of earlier epochs were ignored. `approve` knew a fork only by a blocked replica.

**Fix.** A head conflicts if its epoch began at an index at which the replica has applied another entry, so the returning replica halts. Its peers raise `head_conflict` for a conflicting head of an
earlier epoch, which also covers several missed recoveries. `approve` plans for a fork if compared heads differ, and asks for that comparison if a report can hold entries that a recovery dropped.

**Cost.** A recovery with a backup from before an earlier one needs a second `inspect`.

**Tests.** `sim.TestReplicaFromBeforeARecoveryHaltsAndListsItsPayments`, `sim.TestApproveDetectsDataFromBeforeARecovery`, `fork.TestHeadOfAMissedRecoveryIsAConflict`,
`fork.TestConflictOfAnEarlierEpochOnlyRaisesAnAlarm`.
