# One damaged old entry of a recovery's source lost all its shards

**Found by** a model that tested the operator's tools.

**Symptom.** `inspect` and `apply` succeeded. When the empty nodes replayed the log, the source read the entry, exited, and set its whole store aside. A second recovery lost 201 signatures and a wallet.

**Cause.** The plan relies on every entry of the source's log, but nothing had read the old ones.

**Fix.** `inspect` reads each log, without failing the store. If the state has applied the damaged entries, it keeps a set-aside copy and makes the log start after them. The others then import the state.

A model that tested repeated recoveries found that damage in the newest segment still failed the whole store, because opening replays that segment.
Closing a store now saves its catalog, so nothing is replayed. A starting node still checks that segment.

`inspect` still failed for all shards if the last applied entry or a later one was damaged, or the newest segment after a crash. The repair is now
part of opening the store, and is one atomic change of the catalog:

- The replay searches past an invalid record for the next valid one. The gap may have replaced any log's uncommitted entries, so they count as damaged if the term has changed since.
- A log ends before its first damaged entry that the state lacks. `lost_since` then follows from its last remaining entry.
- If the last applied entry is damaged, the base gets the preceding term. That is exact if the next term is the same, and otherwise a lower bound.
- A log that may lack a write, or has an inexact term, is marked as incomplete. It is no voter, no node starts with it, and only a recovery's source keeps it.

**Cost.** `inspect` takes as long as reading the logs, and can change one. `audit replay` needs the discarded start from another node or an archive.
The catalog has a new flag. A gap after a crash makes all the node's logs incomplete. An inexact term needs [another ranking](../quarantined-copies/backup-outranks-incomplete-log.md).

**Tests.** `storage.TestRepairKeepsTheIntactPartOfALog`, `storage.TestRepairKeepsNoEntryThatALostRecordReplaced`, `storage.TestRepairedLogsContinueAfterRandomDamage`,
`e2e.TestRecoveryFromADamagedLogAfterACrash`, `e2e.TestDamagedLogIsNoVoterAndIsRebuilt`.
