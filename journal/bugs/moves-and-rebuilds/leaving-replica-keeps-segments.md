# A leaving replica's backlog kept every shard's segments

**Found by** a model that tested the archiving in parts.

**How it showed.** A node had 469 MB of log and 130 MB free above its reserve, with `archive_dir` on the same file system. Once a sibling took one of its two shards,
it freed nothing, and the move never ended.

**Cause.** A leaving replica archived its whole log or nothing, and the periodic run skipped it. A segment is freed only once all shards have archived their parts of it.

**Fix.** On a shared file system, the run's [parts](../storage/archive-backlog-exceeds-free-space.md) include the old entries of leaving replicas.
Each measures its log again when that has shrunk, and is deleted only after it has archived the rest.

**Cost.** On a shared file system, a leaving replica waits for a run in progress, so that it does not take the space of the next part.

**What remains.** Entries younger than `log_retention` need room for all of them, as does the whole log without an `archive_dir`.

**Test.** `node.TestBacklogOfRunningAndLeavingReplicasIsArchivedInParts`.
