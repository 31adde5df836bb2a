# `recover inspect` wrote no report without the oldest history segments

**Found by** a model that tested the operator's tools.

**How it showed.** A survivor lacked an old segment, or its bucket was down. `inspect` failed for all shards, and the manual's advice dropped its intact log.

**Cause.** A report has each business's last signed payment and the log's oldest hashes, which are in segments.

**Fix.** An unreadable hash counts as absent, and the log's last head replaces each bound that cannot be read, so a fork's plan assumes a loss. A list of dropped seals that meets an unreadable event is marked as partial.

**What remains.** `inspect` still needs a segment that one of the unflushed entries reads. `sim.TestInspectionNeedsNoSegmentThatAnUnflushedEntryReads` is expected to fail.

**Cost.** Without its segments, a fork that lost nothing freezes the businesses.

**Test.** `sim.TestInspectionNeedsNoSegment`.
