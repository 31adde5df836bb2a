# With a bucket at 70 ms, pages of old payments got 503

**Found by** a model that tested history segments.

**Symptom.** The leader answered after 2.4 to 3.2 s, and every other node gave 503.

**Cause.** A page ended after 32 loads, however long they took, and a page of audit records had no such bound.

**Fix.** A page that has loaded a segment ends, with a cursor, after a third of its call's time.

**Cost.** Pages from a slow store are shorter.

**The search** for `until` could still exceed the call's time in a long history. It now decides one bit of the sequence in each step, so a cursor holds its progress, and it ends a late page too.

**A slow store** that stayed below its timeout gave 503 too, because one payment takes two reads in a row. Any load now asks all peers after 400 ms, which costs them a read each
(`history.TestCallsLoadAsksPeersWhileTheOwnStoreIsSlow`).

**Limit.** If every store takes nearly 1 s a read, a call can still get 503. The retry then finds its pages in the cache. `sim.TestOldPaymentIsAnsweredInTimeWhileAllStoresAreSlow` expects that failure.

**Tests.** `ledger.TestLatePageOfEvictedEventsEndsEarlyAndMakesProgress`, `ledger.TestLateSearchForUntilContinuesOnTheNextPage`.
