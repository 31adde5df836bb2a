# A node with a slow clock was sent the same entries without end

**Found by** a model that tested time. With one clock an hour behind, an idle cluster of 32 shards sent that node 50 MB/s.

**Cause.** The follower dropped entries whose stamps were in its future, but answered heartbeats. Raft sends the missing entries again
after each such answer, 25 times a second.

**Fix.** The follower answers no heartbeat of that leader while it would still refuse the entry. A leader whose entries three operators
refuse now also loses its quorum and is replaced.

**Cost.** Such a follower no longer confirms the leader's reads.

**Test.** `sim.TestSlowClockDrawsNoRepeatedEntries`.
