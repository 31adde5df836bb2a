# A backup of a rebuilt node had no segments

**Found by** a model that tested backups and recoveries.

**Symptom.** `operator backup` without `--verify` exited with 0 while the node had 0 of 6 segments. That backup could not recover the shard.

**Cause.** Only the rebuild marker refused a backup, and it ends once the replicas vote.

**Fix.** After the clone, the node compares each state's catalog with a new listing of `history_url`. A running node does that itself, so the command needs no
credentials for the bucket. Segments that it knows to be damaged count too.

**Cost.** One listing for each backup. No backup succeeds while the store is down, or while a segment is lost at all operators.

**Test.** `node.TestBackupRequiresEverySegment`.
