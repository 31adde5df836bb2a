# One failed measurement kept a leaving replica until a restart

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** If `MeasureArchive` failed once, as it can while a periodic archive moves the log's base, every retry returned that error, and a drain did not end.

**Cause.** `sync.OnceValues` cached the error with the size.

**Fix.** Only a successful measurement is cached.

**Cost.** None.

**Tests.** `node.TestLeavingReplicaRetriesAFailedMeasurement`.
