# An abandoned archive call took the log of a live replica

**Found by** a model that tested the storage fixes.

**How it showed.** A node was drained while its `archive_dir` hung, and later took its shards back. When the mount recovered, it archived their whole logs, so two operators that had been down could not catch up from it.

**Cause.** The abandoned call still waited for the directory's mutex, and then looked the shard up by its number. The periodic run could likewise apply an index of one replica to its successor.

**Fix.** `ArchiveLog` and `MeasureArchive` take the log that the caller decided on, and return `ErrClosed` once it is deleted or replaced.

**Cost.** None.

**Test.** `storage.TestDelayedArchiveLeavesTheNextReplicaUnchanged`.
