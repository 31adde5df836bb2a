# A drained node blocked the documented erasure

**Found by** a model that followed the manual.

**How it showed.** `status` told a drained node to make a backup, `backup` refused because the node held no replica, and `erase` asked for a new backup of it.

**Cause.** `backup` refuses an empty store, so that a wiped node cannot supersede its good backups. It did not tell a drained node from a wiped one.

**Fix.** With the drain marker, the backup is empty and succeeds. `erase` still needs every shard in some backup. **Cost.** None.

**Test.** `e2e.TestAddAndDrainNodeUnderLoad`.
