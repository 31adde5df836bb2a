# A repair discarded each checkpoint whose hash it had to load from a peer

**Found by** a sweep of new seeds of the simulation.

**Symptom.** A damaged state was not replaced in two minutes. Each checkpoint failed because a segment of hashes was "still being read".

**Cause.** A repair compares the new state with the replica's last head. If that hash was in a segment that only peers had, one wait decided the attempt, and the
next came up to a minute later.

**Fix.** The repair keeps the new state, and repeats the load in each tick for up to 30 s.

**Cost.** If no node can read that segment, the next replay of archives starts 30 s later.

**Tests.** `sim.TestRepairKeepsItsCheckpointWhileItLoadsAHash`, `sim.TestSeedsWithSlowRepairsAndCopies`.
