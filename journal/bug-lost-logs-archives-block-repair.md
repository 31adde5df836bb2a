# After a recovery, the lost log's archives blocked every repair from archives

**Found by** a model that tested the operators' tools, with a fuzzer of the cluster's lifecycle.

**How it showed.** A recovery from backups leaves the later archives in `archive_dir`. When three states were damaged afterwards, no node could replay its own archives or send them to a peer, and payments got 503.

**Cause.** The reader failed at two entries with one index.

**Fix.** A repair drops an archive whose entry has a lower term than another's, because a recovery raises the term. Its result is still compared with the replica's base or head. `audit replay` has no such check, and still refuses two logs.

**Limit.** If the lost log has the higher term, as when a second recovery has returned to the earlier log, the repair fails until its archives are moved.

**Cost.** None.

**Test.** `archive.TestLatestEntriesAreThoseOfTheRecoveredLog`, with random files.
