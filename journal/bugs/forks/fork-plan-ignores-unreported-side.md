# A fork recovery froze nothing if the dropped side had no report

**Found by** a model that tested the recovery's fixes.

**How it showed.** Both sides of a fork signed $90 under a $100 cap. One side's honest operators lost their disks, restored backups or sent no report.
`recover approve` said that no dropped side can have signed, and a signed request ID was signed again with other bytes.

**Cause.** Operators without data were counted only against the membership of a reported log that the plan drops. With no such log, nobody was counted.

**Fix.** They are also counted against the source's membership. A fork plan that drops no reported log always freezes, because the other side's
voters may since have been rebuilt, or rolled back with their anchors.

**Cost.** If two dishonest operators halt a replica with invented heads, the recovery freezes although nothing was lost.

**Test.** `recovery.TestForkPlanFreezesWithoutReportOfDroppedSide`.
