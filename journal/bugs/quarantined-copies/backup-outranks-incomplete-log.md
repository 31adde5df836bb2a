# An older backup outranked an intact state

**Found by** a model that tested the [repair of damaged logs](../recovery/recovery-source-with-damaged-log.md).

**Symptom.** A recovery continued from a backup with 35 entries, and dropped a state with 251.

**Cause.** Logs are ranked by term, and the base term of an incomplete log is only a lower bound.

**Fix.** Such a log wins if the best other log ends before its committed entries, by index or by log time.
That bound could match a replaced entry of another log, so `apply` sets aside each log that has committed nothing after the source's base.

**Rejected, by reading.** Ranking by commit index. That would discard the last entries of three intact voters whose stored commit index lags.

**Cost.** New fields in reports and plans. A replica that ends exactly at that base needs a copy.

**Tests.** `recovery.TestCommittedEntriesOutrankAShorterLogWithALaterTerm`, `recovery.TestCommittedEntriesOutrankALongerLogOfReplacedOnes`, `recovery.TestLogsThatMayMatchAnInexactTermAreSetAside`.
