# A replay prepared one outdated entry in each pass

**Found by** a sweep of new seeds, in which `sim.TestRestartedReplicaReplaysItsLogBeforeAFetch` needed 9.0 of its 10 s.

**Cause.** A preparation is outdated once the log time has advanced by `MinAge`, or the entry version has changed. That happens to a whole batch of a replay at once, but only the next entry was prepared again, so each pass of the event loop applied one.

**Fix.** All outdated preparations start again together.

**Failed attempts.** The fix first changed the schedule of a seed, which then met [a leader with a bad link](../elections/leader-with-a-bad-link.md). Removing the preparations instead of renewing them also ended the preparation of appended entries, so that their history loads ran one at a time.

**Cost.** None.

**Test.** `sim.TestReplayPreparesOutdatedEntriesTogether`.
