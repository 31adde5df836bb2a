# `apply`, repeated on the source's restored backup, forked the shard

**Found by** a model that tested the operator's tools.

**How it showed.** After a finished recovery, the source lost its disk. Its operator restored the same backup, and repeated `apply`. The node led the recovery's term again, signed other heads and halted, and its peers raised `head_conflict`. No payment was lost.

**Cause.** Only the replica showed whether a plan was pending.

**Fix.** After its last step, a source writes `KEY_FILE.source-TIME-NODE`. Beside that file, `apply` refuses to make other data the source of the plan, and changes nothing.

**Rejected, by reading.** Taking the stored approval as that record. An operator's nodes share it, so a sibling that applied first would block the source.

**Cost.** A source that loses its disk before its start begins the recovery again, as the manual says.

**Limit.** It needs that file, so it does not cover a machine that has lost it too, or a plan that an earlier release applied.

**Test.** `e2e.TestSourceRefusesToApplyAPlanToItsBackupAgain`.

**Later.** The last step of that test is an expected failure for the limit.
