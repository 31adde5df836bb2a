# No copy was accepted if two shards kept different sides of a fork

**Found by** a model that tested the recovery's fixes.

**How it showed.** One archived shard kept operators 2 and 3, and another 4 and 5. Every `apply --copy-from` failed, and both shards stayed down.

**Cause.** One dropped shard in a copy was an error for the whole copy, and every copy had one.

**Fix.** The copy does not supply that shard. `apply` names it if the node still needs it, and a second run takes it from another copy.

**Cost.** None.

**Test.** `recovery.TestImportReportsDroppedShardOfCopyAsMissing`.
