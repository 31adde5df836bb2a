# `audit replay` printed a literal `\n`

**Found by** a model that tested the [repair of damaged logs](../recovery/recovery-source-with-damaged-log.md).

**Symptom.** The list of failed shards had `\n` between its items.

**Cause.** The command line escapes each error as one line.

**Fix.** Semicolons separate them.

**Test.** `e2e.TestAuditReplayNamesADiscardedStartAndChecksTheOtherShards`.
