# `audit replay` joined two logs

**Found by** a model that tested the operator's tools.

**Symptom.** After a recovery from a backup, `archive_dir` held the lost and the new entries of the same indexes. `audit replay` exited with 0 for a log that never
existed, and rejected a valid export. A new file could replace a lost log's file.

**Cause.** The reader skipped overlaps without comparing them, and a file's name held only its indexes.

**Fix.** The name also holds the previous entry's term and a hash of the file. The reader compares every overlapping entry, checks that term and that terms
never fall, and names both files of a conflict. It does not choose a log itself, because after a fork both are evidence.

**Cost.** Overlapping files are read whole. Earlier releases ignore the new names.

**Test.** `storage.TestArchivesOfDifferentLogsAreKeptAndNotJoined`.
