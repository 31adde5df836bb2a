# A backlog above the free space was never archived

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** With `archive_dir` on the file system of `data_dir`, and a backlog of four times the space above the reserve, the node used that space up and freed nothing.
The log stayed at 3.6 MB, in a build with segments of 256 KiB. With the fix it fell from 3.5 to 0.14 MB.

**Cause.** Each shard archived its whole backlog or nothing, and the first error ended the run. A segment is freed only once all shards have archived their parts of it.

**Fix.** On a shared file system, a run halves the period until the archives of all shards fit, writes those, and continues. One shard's failed archive stops no other's.

**Cost.** On a shared file system, a run reads the old entries three times instead of twice, and more often while it halves the period.

**Tests.** `node.TestBacklogAboveTheFreeSpaceIsArchivedInParts` covers the choice of periods.
`node.TestBacklogOfRunningAndLeavingReplicasIsArchivedInParts` covers a whole run, and fails without the parts.
