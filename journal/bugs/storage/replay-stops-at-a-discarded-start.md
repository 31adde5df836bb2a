# `audit replay` stopped at a discarded log start

**Found by** a model that fixed the [recovery from a damaged log](../recovery/recovery-source-with-damaged-log.md), as a cost of that fix.

**Symptom.** The replay ended with "starts at entry 21, expected entry 1", and never checked the later shards, whose archives were whole.

**Cause.** The command returned the first shard's error, and that error named neither a cause nor a remedy.

**Fix.** It replays every shard, then lists the failed ones and exits with 1. A gap's error gives the missing range and what to do.
A shard whose only copy of an entry is damaged can never be replayed, because each later verdict depends on that entry.

**Test.** `e2e.TestAuditReplayNamesADiscardedStartAndChecksTheOtherShards`.
