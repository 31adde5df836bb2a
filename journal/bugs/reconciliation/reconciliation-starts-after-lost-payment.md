# The reconciliation began after a lost payment, which was signed again

**Found by** a model that tested repeated recoveries.

**Symptom.** `business reconcile` named a time 10 s after a lost payment. An admin who compared from then on did not mark it.

**Cause.** The time was that of the latest freeze. That is too late after a second recovery, after a fork, and if a paused leader has appended an entry.

**Fix.** Three operators sign the time of the source's last committed entry, or of the fork's start, or 1970 if that is unknown. The freeze shows it as `lost_since`,
and the CLI prints the earliest one since the business was last unfrozen.

**Cost.** A new field in the API, and a longer period to compare.

**A missed case** was a [recovered log that is lost entirely](../recovery/recovery-ignores-lost-recovery.md).

**Tests.** `sim.TestRandomRepeatedRecoveries`, `recovery.TestLossTimeIsThatOfTheLastCommittedEntryUnlessAnOperatorIsBanned`, `ledger.TestEachRecoveryFreezeShowsItsLossTime`.
