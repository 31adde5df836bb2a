# A replay prepares one outdated entry in each pass

**Found by** a sweep of new seeds, in which `sim.TestRestartedReplicaReplaysItsLogBeforeAFetch` needed 9.0 of its 10 s.

**Cause.** A preparation is outdated once the log time has advanced by `MinAge`, or the entry version has changed. That happens to a whole batch of a replay at once, but only the next entry was prepared again, so each pass of the event loop applied one.

**Still open.** Removing all outdated preparations together ended that replay within 5 s. But it changed the schedule of seed 16 of `sim.TestRandomFaultsSoonAfterRepairs`, which then met the known wait behind a leader with a bad link: 0.74 s to notice, 0.5 s to hand over, and the fork check, 2.17 s in all. Counting an overdue status as a round trip did not shorten that, because a peer extrapolates its echo while the leader's outgoing link stalls. So the change was undone.

**Test.** `sim.TestReplayPreparesOutdatedEntriesTogether` is expected to fail.
