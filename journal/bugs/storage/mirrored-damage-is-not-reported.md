# `operator verify` found no damage in a log segment that its mirror covered

**Found by** a model that damaged random files under load.

**How it showed.** One bit of a recent segment is flipped. `verify` printed "No damage was found" beside an error in its log, and the record stayed in one copy.

**Cause.** The check only logged such damage, because nothing could repair it.

**Fix.** The check reports it, and replaces the segment with a new file that has each record of either copy. If that segment receives the appends, it starts another first.

**Cost.** One segment of memory for each copy, and one of free space. `backup --verify` now rejects a backup with such a segment.

**Tests.** `storage.TestVerifyReportsAndRepairsASegmentThatItsMirrorCovers`. `storage.TestDamageInOneCopyAtAnyMomentCostsNothing` expected no finding. It now allows this one, and expects none in a second check.
