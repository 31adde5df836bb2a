# A simulated read failed the run with the error of a full disk

**Found by** a sweep of new seeds.

**How it showed.** In seed 4001717 of `TestRandomFaultsAcrossEpochs`, a read met a failed flush.

**Cause.** The server answers 503 to every error that is not a problem document. The simulation's stand-in for it knew only some of them, so no real client was affected.

**Fix.** The stand-in retries after a full disk too.

**Cost.** None.

**Test.** `server.TestDiskErrorOfTheLeaderIsRetryable` shows the 503 that a real client gets. The seed no longer reaches the case under entry version 5.
