# `inspect` advised emptying the only copy

**Found by** a model that tested the [repair of damaged logs](../recovery/recovery-source-with-damaged-log.md).

**Symptom.** With `store/CORRUPT`, it said to empty the directory, although removing that file recovers everything.

**Cause.** All corruption had one remedy.

**Fix.** The marker has its own, and the general one says to move the store and keep it.

**Test.** `storage.TestRepairNamesTheCorruptionMarkerToRemove`.
