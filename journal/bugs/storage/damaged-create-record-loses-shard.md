# One damaged record lost a whole shard

**Found by** a model that tested the [repair of damaged logs](../recovery/recovery-source-with-damaged-log.md).

**Symptom.** A rebuilt survivor crashed in its first segment, and the record that created its shard had a flipped bit. `inspect` reported no log.

**Cause.** Until the next segment, only that record said which shard a state and its entries belong to.

**Fix.** The catalog is saved in the background after each such record.

**Still open.** A crash before that save, or under an earlier release. Neither the entries' records nor the state name their shard. `inspect` warns, and keeps a copy.

**Cost.** At most one more save of the catalog for each new replica.

**Tests.** `storage.TestShardSurvivesDamageInTheRecordOfItsCreation`. `storage.TestShardThatTheCatalogLacksSurvivesDamageInTheRecordOfItsCreation` is expected to fail.

**Later.** 5d2f7ab3 removed `TestShardThatTheCatalogLacksSurvivesDamageInTheRecordOfItsCreation`. It saves the catalog before a new replica's first acknowledgement, which `storage.TestShardSurvivesDamageInTheRecordOfItsCreation` checks.
