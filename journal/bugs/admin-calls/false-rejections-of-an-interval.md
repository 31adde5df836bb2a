# Valid requests got a false 409 or 403 after 100 rejections

**Found by** a model that checked a record of requests under faults, and a model that read the manual's limits and the journal.

**How it showed.** After 100 conflicts the platform's valid freeze got 409. An agent whose role was restored got 403 for up to 5 s.

**Cause.** Beyond 100, the rejection of a key without a role covers an interval of timestamps, and a platform key counted as such a key.

**Fix.** From entry version 5 platform keys have their own group, with single rejections. A request that only an interval stops gets 429 with the wait, which claims nothing false. The promise checker no longer accepts that 403.

**Cost.** A restored agent still waits for up to 5 s, because its request cannot be told from one that was rejected.

**Test.** `ledger.TestConflictsOfAPlatformKeyRejectNoValidFreeze` and `ledger.TestRestoredAgentIsNotCalledForbidden`.
