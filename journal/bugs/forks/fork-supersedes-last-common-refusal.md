# A fork recovery superseded the last common refusal

**Found by** a model that tested recoveries.

**Symptom.** The last payment before an archived start of a fork was a refusal that all nodes had. It became `outcome_unknown` and used up its wallet's caps.

**Cause.** The plan's `RefusalTime` was that refusal's own log time, and the range is inclusive. The same held for a refusal in the last common entry.

**Fix.** `RefusalTime` is now the later of two lower bounds on the refusals after the last head whose hash both sides have:
the stamp of the next entry, if that is stored, and the time of the first refusal that no evaluation up to that head made. `LossTime` is unchanged.

**Rejected.**

- Adding a millisecond. Entries on both sides of the fork's start can share a log time, so a payment that the other side signed could stay `refused`.
- Bounding the range by the common index in the ledger. That changes the signed `Divergence` and the stored range, and gains only refusals within one millisecond.

**Still open.** An event holds only its evaluation's index, and events of earlier releases cannot gain another. So without the log, nothing proves that a rejection, cancellation, expiry or objection
after the last common evaluation is common. Nor is anything proven after the last common head, and a long fork's heads are sparse. Such refusals are still superseded, which is the safe error.

**Cost.** A new field in reports. The second `inspect` reads the refusals since the fork.

**Tests.** `sim.TestForkRecoveryKeepsTheLastCommonRefusal`, `ledger.TestFirstRefusalTimeExcludesOnlyEarlierEvaluations`.
`ledger.TestFirstRefusalTimeExcludesAnEarlierRejection` and `sim.TestLongForkRecoveryKeepsTheLastCommonRefusal` are expected to fail.
Three tests required `RefusalTime` to equal the fork's time, which was the bug. They require that of `LossTime` now:
`recovery.TestForkPlanDivergesAtTheLastCommonHead`, `recovery.TestForkTimeIsKnownAfterALongFork`, `sim.TestForkTimeIsKnownIfTheCommonLogIsArchived`.

A model that tested this fix found that nothing then checked `RefusalTime` after a long fork. `recovery.TestForkTimeIsKnownAfterALongFork` now fails if it is too early.
Its logs have no refusals, so `sim.TestForkRefusalTimeIsKnownAfterALongFork` covers a time that is too late.

**Later.** `TestLongForkRecoveryKeepsTheLastCommonRefusal` is now an ordinary test. feba2200 removed `TestFirstRefusalTimeExcludesAnEarlierRejection`. Since then a recovery supersedes no refusal, and only withholds its receipt (`ledger.TestRefusalBeforeARecoveryIsNoProof`).
