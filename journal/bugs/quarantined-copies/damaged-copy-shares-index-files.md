# Later appends changed the copy of damaged data

**Found by** a model that tested the [repair of damaged logs](../recovery/recovery-source-with-damaged-log.md). It suspected this from the code.

**Symptom.** An index file in `set-aside-damaged-*` got the positions of new entries.

**Cause.** It was a hard link, and a truncated log overwrites its index in place.

**Fix.** Index files are copied. The directory gets its name only when it is complete.

**Cost.** 8 bytes of disk for each entry since a replica's creation.

**Test.** `storage.TestLaterAppendsLeaveTheDamagedCopyUnchanged`.
