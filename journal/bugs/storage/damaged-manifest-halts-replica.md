# One flipped bit in a state's manifest halted its replica

**Found by** a model that damaged random files under load.

**How it showed.** The second record of Pebble's `MANIFEST` is damaged, and the log starts at index 1. The node opened the state as sound, computed other verdicts and halted. With three such nodes the shard needed a fork recovery.

**Cause.** Pebble takes an invalid record for the manifest's end, and the first record lists the tables without the last sequence number. The state read as empty, and its old keys appeared as the replay raised that number.

**Fix.** Opening a state checks that no table is ahead of the sequence number. Otherwise the state counts as damaged and is repaired.

**Rejected, by reading.** Verifying the manifest's checksums at each start, which misses a truncation at a record's end and rejects a write that a power loss has torn.

**Cost.** One pass over the tables' metadata for each start.

**Test.** `statedb.TestDamagedManifestHidesNoKeyThatLaterWritesReveal` flips a bit and truncates at each offset.
