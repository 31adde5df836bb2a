# Some damage failed every start

**Found by** a model that tested storage; the missing blob file was already known.

**How it showed.** A backup whose log ended before its state, or a missing Pebble format marker, made every start exit, and nothing was set aside. A missing blob file could make a compaction panic.

**Cause.** `Open` did not count these as corruption. Pebble checks only its tables when it opens.

**Fix.** `Open` first opens the database read-only, so that no compaction can start, and checks the blob files and each shard's applied index. All three cases are set aside and rebuilt.

**Cost.** Each start reads Pebble's manifest twice.

**Test.** Three cases of `storage.TestBadDataIsSetAsideAtOpen`.
