# One damaged old entry of a recovery's source lost all its shards

**Found by** a model that tested the operator's tools.

**Symptom.** `inspect` and `apply` succeeded. When the empty nodes replayed the log, the source read the entry, exited, and set its whole store aside. A second recovery lost 201 signatures and a wallet.

**Cause.** The plan relies on every entry of the source's log, but nothing had read the old ones.

**Fix.** `inspect` reads each log, without failing the store. If the state has applied the damaged entries, it keeps a set-aside copy and makes the log start after them. The others then import the state.

A model that tested repeated recoveries found that damage in the newest segment still failed the whole store, because opening replays that segment.
Closing a store now saves its catalog, so nothing is replayed. A starting node still checks that segment.

**Cost.** `inspect` takes as long as reading the logs, and can change one. `audit replay` needs the discarded start from another node or an archive.

**Still open.** If the last applied entry or a later one is damaged, `inspect` fails and changes nothing, so none of that node's shards can be a source.
The same holds for any entry in the newest segment after a crash: nothing then says which shard the damaged record changed.

**Tests.** `storage.TestDamagedAppliedEntriesAreDiscarded`, `storage.TestDamageInTheNewestSegmentOfAClosedStoreIsDiscarded`.
`storage.TestDamageInTheLastAppliedEntryLeavesTheStateUsable` and `storage.TestDamageInTheNewestSegmentAfterACrashLeavesTheStateUsable` are expected to fail.
