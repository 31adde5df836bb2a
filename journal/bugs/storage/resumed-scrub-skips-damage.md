# A start did not repair a segment that `verify` had named

**Found by** a model that tested history segments.

**Symptom.** A node stopped during a scrub, and `operator verify` reported a segment. The next start skipped it, and the node was healthy.

**Cause.** The progress file counted a step with damage as verified, and `verify` did not change that file.

**Fix.** A step with damage is not recorded, and `verify` cancels the record of each step that fails in it.

**Cost.** The progress file has a new kind of line, which an earlier release ignores.

**Test.** `node.TestResumedScrubReadsADamagedSegmentAgain`.
