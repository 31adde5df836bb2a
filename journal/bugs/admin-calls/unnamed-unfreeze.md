# A request that predated a freeze lifted it

**Found by** a model that reviewed the protocol, and a model that read the manual's limits and the journal.

**How it showed.** An admin sent versions 2 and 3 without waiting. Another admin's freeze took version 2, and version 3 lifted it. `unfreeze --yes` and the `startedAt` of an earlier SDK lifted a first freeze in the same way.

**Cause.** The ledger took a version number, which is predictable, as proof that the sender had seen a first freeze.

**Fix.** From entry version 5 every unfreeze needs `freeze_id`, and a query `freeze_id` must agree with it. A first freeze's ID now depends on its signature, so no node can show it in advance. A recovery's freeze gets a new ID. `--yes` needs `--freeze-id`.

**Cost.** Programs that build the lifting policy from their own copy, and scripts with `unfreeze --yes`, must pass the ID. The load generator no longer pipelines the edit after a freeze.

**Test.** `ledger.TestPipelinedEditLiftsNoFreeze`, `ledger.TestEveryUnfreezeNeedsTheFreezeID`, `ledger.TestEditWithAnEarlierStartLiftsNoFreeze` and `cli.TestScripts/freeze-id`.
