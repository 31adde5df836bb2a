# A node that missed a recovery from an incomplete log could not rejoin

**Found by** a model that tested recovery.

**Symptom.** A deposed leader halted. A follower with the source's entries never caught up.

**Cause.** The source's base term is only a lower bound. It matched a replaced entry, and failed to match the committed one. Only `apply` allowed for that.

**Fix.** A follower does not match an uncommitted entry against a term from before a recovery. If such a term differs at its commit index, it fetches a checkpoint, which must extend its state.

**Rejected, by reading.** Ignoring the term at the commit index, which would append to a forked log.

**Cost and limits.** After any recovery, a node whose commit index is below the source's base needs a copy or a checkpoint, as `approve` already said.
A checkpoint must be past the replica's last index, so a deposed leader with a longer log waits for the shard's next entries. No fix of that was tried.

**Tests.** `replica.TestInexactBaseTermNeitherCommitsNorBlocksAFollower`. `replica.TestReplacedEntriesDoNotDelayARebuild` is expected to fail.

**Later.** `TestReplacedEntriesDoNotDelayARebuild` is now an ordinary test. The [known issues](../../../docs/known-issues.md) list what is open.
