# A large edit gets 503 if the disks' sync times vary (open)

**Found by** a model that checked clients' records on real processes.

**How it showed.** At round trips of 70 ms and syncs of 5 to 140 ms, a policy of 2.2 MB got 503 after 13 s in 3 of 3 runs, with five operators up.
With steady syncs of 130 to 148 ms, which are slower, it took 10.4 s and succeeded.

**Cause.** `chunkWindow.update` takes the lowest latency as the base, and attributes whatever exceeds 1.25 times that to its own chunks. Variance that the chunks do not cause thus keeps the window small.
In a model whose latency does not depend on the chunks, the window needs 14.7 s with syncs of 5 to 140 ms, and 4.3 s with 140 ms each.

**No fix was tried.** The window also limits how long payments wait behind an upload, so a change needs runs on slow links too.
A lead: compare an average of the latencies with an average that was measured at a small window.

**Test.** `coordinator.TestVaryingSyncTimesDelayNoUploadBeyondItsTimeout` expects the failure.
