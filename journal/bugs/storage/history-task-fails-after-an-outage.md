# The `history` task kept failing after a bucket had returned

**Found by** a model that tested the operator's tools.

**How it showed.** An eviction failed, and the replica moved to a sibling. `status` stayed `degraded` until a restart.

**Cause.** Only the next write cleared the error of a write, and a drained node makes none.

**Fix.** The error expires after a minute, unless a write is running. An unwritten segment is tried again every 15 s. **Cost.** None.

**Test.** `history.TestWriteErrorLastsOnlyWhileASegmentAwaitsItsWrite`.
