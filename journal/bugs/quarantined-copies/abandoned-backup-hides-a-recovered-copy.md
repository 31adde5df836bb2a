# `inspect` preferred a backup of an abandoned log to the quarantined, recovered one

**Found by** a model that tested the operator's tools.

**How it showed.** The only survivor had quarantined its replica of a recovered log with 149 entries. Its operator restored a backup from before that recovery, with 326. `inspect` reported the backup, so a wallet and 50 signatures were lost, and 150 abandoned ones returned.

**Cause.** A quarantined log counted as ahead only if it was longer. For the same reason, a quarantined abandoned log that had heard the recovery's term displaced a shorter recovered one.

**Fix.** The terms of the last entries decide first, as in a recovery's plan. Where a repair has left only a lower bound of that term, the lengths still decide unless the bounds do.

**Tests.** `storage.TestRepairPrefersAQuarantinedReplicaToABackupOfAnAbandonedLog` and `storage.TestRepairPrefersARecoveredLogToAQuarantinedAbandonedOne`.
