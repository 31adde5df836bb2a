# One damaged old entry of a recovery's source lost all its shards

**Found by** a model that tested the operator's tools.

**Symptom.** `inspect` and `apply` succeeded. When the empty nodes replayed the log, the source read the entry, exited, and set its whole store aside. A second recovery lost 201 signatures and a wallet.

**Cause.** The plan relies on every entry of the source's log, but nothing had read the old ones.

**Fix.** `inspect` reads each log, without failing the store. If the state has applied the damaged entries, it keeps a set-aside copy and makes the log start after them. The others then import the state.

**Cost.** `inspect` takes as long as reading the logs, and can change one.

**Still open.** If the last applied entry or a later one is damaged, `inspect` fails and changes nothing, so none of that node's shards can be a source.

**Tests.** `storage.TestDamagedAppliedEntriesAreDiscarded`. `storage.TestDamageInTheLastAppliedEntryLeavesTheStateUsable` is expected to fail.
