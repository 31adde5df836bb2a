# A start discarded voters that `approve` had counted

**Found by** a model that tested the [repair of damaged logs](../recovery/recovery-source-with-damaged-log.md).

**Symptom.** `approve` said that no recovery is needed, and all shards stayed down. It was a regression of that repair.

**Cause.** A starting node set its whole store aside for one incomplete log.

**Fix.** It keeps a copy, and removes only the incomplete logs, as `apply` does.

**Rejected, by reading.** Counting none of such a node's logs. That would freeze shards that have lost nothing.

**Tests.** `storage.TestCopyOfAStartingNodeHasTheIncompleteLog`. `storage.TestRepairKeepsTheIntactPartOfALog` required an empty store, which was the bug. It requires exactly the complete logs.
