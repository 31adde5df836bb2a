# A replaced archive stayed reported for up to a day

**Found by** a model that followed the manual.

**Cause.** Only damage that the scrubber had found itself shortened its interval. `operator verify` set the count, but not the interval.

**Fix.** A finding of `verify` makes the scrubber read that file again every 10 s.

**Cost.** None.

**Test.** `node.TestArchiveThatVerifyHasFoundDamagedIsCheckedAgainSoon`.
