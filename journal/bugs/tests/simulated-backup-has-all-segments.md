# A simulated backup restored every segment that any node had written

**Found by** a model that compared the tests with their history.

**Cause.** Ten seeds had failed because a restored disk lacked its segments, and the simulation was changed to restore them all. A restored node could then serve
segments of other logs and later times.

**Fix.** It restores only the segments in the restored catalogs. `operator backup` now [guarantees those](../storage/backup-lacks-segments.md).

**Cost.** None.

**Tests.** `sim.TestRandomRecoveries`. `node.TestBackupRequiresEverySegment` covers their absence.
