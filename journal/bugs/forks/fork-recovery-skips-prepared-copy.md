# A fork recovery that was begun again skipped every honest copy

**Found by** a model that tested repeated recoveries.

**Symptom.** `apply --copy-from` kept asking for a copy, and the shard stayed down.

**Cause.** It looked for the copy's node among the kept ones, but the first `apply` had cleared the replica's ID.

**Fix.** For a copy without an ID, the plan's heads alone decide. It costs nothing.

**Test.** `recovery.TestImportTakesACopyThatWasPreparedToRejoin`.
