# After a rebuild, damaged segments went unchecked for a day

**Found by** a model that tested history segments.

**Symptom.** A node whose store was set aside came back healthy, with all its segments empty.

**Cause.** The first pass ran before the checkpoint arrived, and counted as complete. The listing compares only names.

**Fix.** A new or replaced state starts a pass over the segments that no pass of this interval has read.

**Cost.** A replica that moves to a node has its segments read there once more.

**Test.** `node.TestScrubReadsTheSegmentsOfAStateThatArrivesLater`.
