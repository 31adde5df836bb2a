# The first read of an idle shard showed an expired payment as pending

**Found by** a model that tested [the fix for lasting wrong clocks](lasting-wrong-clocks-lock-shard.md) on real processes.

**How it showed.** The payment read as pending long after its deadline.

**Cause.** The read confirmed the time, and preceded the expiries that it made due.

**Fix.** It waits for them.

**Test.** `sim.TestFirstReadOfAnIdleShardFollowsItsDueExpiries`.
