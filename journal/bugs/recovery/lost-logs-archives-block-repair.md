# After a recovery, the lost log's archives blocked every repair from archives

**Found by** a model that tested the operators' tools, with a fuzzer of the cluster's lifecycle.

**How it showed.** A recovery from backups leaves the later archives in `archive_dir`. When three states were damaged afterwards, no node could replay its own archives or send them to a peer, and payments got 503.

**Cause.** The reader failed at two entries with one index.

**First fix.** A repair dropped an archive whose entry had a lower term than another's. That failed if a second recovery had returned to the earlier log.

**Fix.** At the first conflict, the reader follows the archives back from the replica's base, by each file's previous term, and keeps that log. It prefers the higher term only where that chain has a gap, and ends at the base. Its result is still compared with the replica's base or head. `audit replay` has no such check, and still refuses two logs.

**Cost.** The archives after a conflict are read twice.

**Tests.** `archive.TestLatestEntriesAreThoseOfTheRecoveredLog` and `archive.TestEntriesOfALogAreThoseBeforeItsBase`, with random files.
