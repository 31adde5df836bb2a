# With a bucket at 70 ms, pages of old payments got 503

**Found by** a model that tested history segments.

**Symptom.** The leader answered after 2.4 to 3.2 s, and every other node gave 503.

**Cause.** A page ended after 32 loads, however long they took, and a page of audit records had no such bound.

**Fix.** A page that has loaded a segment ends, with a cursor, after a third of its call's time.

**Cost.** Pages from a slow store are shorter.

**Limit.** The search for the start of a period is not divided. In a very long history it can exceed the call's time. The retry then finds its pages in the cache.

**Test.** `ledger.TestLatePageOfEvictedEventsEndsEarlyAndMakesProgress`.
