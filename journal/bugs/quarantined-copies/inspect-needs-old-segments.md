# `recover inspect` wrote no report without the oldest history segments

**Found by** a model that tested the operator's tools.

**How it showed.** A survivor lacked an old segment, or its bucket was down. `inspect` failed for all shards, and the manual's advice dropped its intact log.

**Cause.** A report has each business's last signed payment and the log's oldest hashes, which are in segments.

**Fix.** An unreadable hash counts as absent, and the log's last head replaces each bound that cannot be read, so a fork's plan assumes a loss. A list of dropped seals that meets an unreadable event is marked as partial.

**An unflushed entry that reads a segment** failed `inspect` too, as a review found. The replay now stops before that entry. The report takes its commit index, log time and open seals from the later entries without applying them, and the source fetches the segment from a peer once it runs.

**Limit.** A second `inspect`, which compares a fork's heads, still needs that segment: a head covers the verdict on each entry.

**Cost.** Without its segments, a fork that lost nothing freezes the businesses.

**Tests.** `sim.TestInspectionNeedsNoSegment` and `sim.TestInspectionNeedsNoSegmentThatAnUnflushedEntryReads`.
