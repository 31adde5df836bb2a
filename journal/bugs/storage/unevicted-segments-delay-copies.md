# Segments that no peer had evicted delayed all other copies

**Found by** a sweep of new seeds of the simulation.

**Symptom.** A new replica needed over 10 s for 420 small segments, and copied nothing in the first 3 s.

**Cause.** A checkpoint's catalog has every closed segment, but the peers had a backlog, and evicted one in each tick. The replica asked for the newest first,
and each failure paused all its copies. A segment that a check reported during its copy was also copied twice.

**Fix.** A segment that the peers lack delays only itself. An eviction starts the next one as soon as the rate allows. A finished copy clears that report.

**Cost.** A node whose peers lack many segments asks for them at the rate of its copies, instead of eight every 2 s.

**Tests.** `history.TestSegmentsThatNoPeerHasEvictedDelayNoOtherCopy`, `sim.TestSeedsWithSlowRepairsAndCopies`.
