# After a killed `inspect`, the next one omitted segments of a quarantined log

**Found by** a model that tested the operator's tools.

**How it showed.** `inspect` got SIGKILL while it linked a quarantined replica's log segments into the store. The next run took the missing ones as damage, and discarded the first 50 entries, which an audit replay needs. The state had applied them, so no payment was lost. In the test, whose state has not, the log is truncated at the gap.

**Cause.** `linkEarlierSegments` linked from the earliest segment on, and only those before the store's first. After one link, no segment precedes the first.

**Fix.** It links from the latest segment to the earliest, and syncs after each, because a power loss may reorder unsynced links. That costs one sync for each restored segment.

**The mirror,** found by the same model, by reading. A kill between the links of a segment and of its mirror left that segment in one copy. If only the mirror was intact, the next `inspect` truncated the log there. It now also links the mirror of the store's first segment, and syncs after each file.

**Tests.** `storage.TestRepairRestoresAllSegmentsAfterAnInterruption` and `storage.TestRepairRestoresBothCopiesOfEachSegmentAfterAnInterruption`.
