# A follower that held the log's base was told to fetch a checkpoint

**Found by** a model that added archiving to the random simulation. One of 400 seeds failed.

**How it showed.** A follower had reported index 91 as applied, so the others archived up to it. It then crashed with commit index 90 on its disk.
When it returned to only two other operators, the shard served nothing, and those two passed the leadership back and forth.

**Cause.** A follower's rejection names its commit index, and the leader resumed there. That was before its base, so it declared the follower
behind the log, although the follower had every archived entry. Two operators cannot sign a checkpoint.

**Fix.** The leader first probes at its base. Only a rejection of that probe means that the follower needs a checkpoint.

**Cost.** One more round trip before a rebuild. No message changed.

**Test.** `sim.TestFollowerThatLostOnlyItsCommitIndexNeedsNoCheckpoint`.
