# Followers counted a rotation's penalty against the leader

**Found by** a model that checked chunked changes, by reading. It has not been seen on real processes.

**How it could show.** A business queues costly rotations through a follower of an otherwise idle shard, and the followers depose a working leader.

**Cause.** The leader holds a business's next change for up to 500 ms after a costly one. Followers accuse a leader that appends nothing for 500 ms and three round trips, so any slow step on top of the penalty sufficed.

**Fix.** A follower adds the largest penalty to that timeout while it tracks a change that can be paced.

**Cost.** A leader that ignores admin changes, other than freezes, is deposed 0.5 s later.

**Tests.** `watchdog.TestPacingDelayExtendsTheTimeToAnAccusation`.
