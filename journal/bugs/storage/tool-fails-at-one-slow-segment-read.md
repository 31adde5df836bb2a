# One slow read of a bucket failed `backup --verify`

**Found by** a model that tested the operator's tools.

**How it showed.** One GET of 1.5 s ended the command with "would refuse it". A history of millions of pages could never pass. `recover inspect` and `apply` read in the same way.

**Cause.** Tools used the timeout of 1 s that is meant for a call, which a peer can answer instead.

**Fix.** A tool's read has the timeout of background work, and is tried four times unless the object is absent or short.

**Cost.** A tool notices a hung store after about 80 s instead of 1 s.

**Test.** `node.TestToolOutlastsASlowOrFailedReadOfASegment`.
