# A fork recovery that was begun again chose the shortest log

**Found by** a model that tested the recovery's fixes.

**How it showed.** A kept node had an old backup, two others imported the source's copy, and the source's disk was lost. The second plan continued from
the backup, and `apply` refused it on the two longer logs.

**Cause.** A kept replica truncates its log with a placeholder entry whose term is just below the plan's. That term outranked every real entry.

**Fix.** `InspectLog` and `BuildRecoveryWrite` end the log before the placeholder.

**Cost.** None.

**Test.** `recovery.TestSecondRecoveryIgnoresPlaceholder`.
