# A rebuilt replica kept the cluster degraded

**Found by** a model that tested the manual.

**How it showed.** After a restore from an old backup, `status` was `degraded` until that node restarted, although the manual says to wait for `healthy`.

**Cause.** Every alarm was a problem, and alarms last until a restart.

**Fix.** `replica_rebuilt` is no problem of its own. A replica that is not a voter yet, or lacks segments, already is one.

**Cost.** Only the log, the JSON and the metrics show a rebuild that has ended.

**Test.** `health.TestClusterIsHealthyOnceARebuildHasEnded`.
