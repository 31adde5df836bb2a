# A drained node blocked the documented erasure, and an added node lacked files

**Found by** a model that followed the manual.

**How it showed.** `status` told a drained node to make a backup, `backup` refused because the node held no replica, and `erase` asked for a new backup of it. Separately, a node that was
added after a refresh with the files that the manual listed did not start.

**Cause.** `backup` refuses an empty store, so that a wiped node cannot supersede its good backups. It did not tell a drained node from a wiped one. The manual's list of files predated key epochs.

**Fix.** With the drain marker, the backup is empty and succeeds. `erase` still needs every shard in some backup. The manual names `chain.json` and the numbered key files. **Cost.** None.

**Test.** `e2e.TestAddAndDrainNodeUnderLoad`.
