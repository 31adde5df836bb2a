# An epoch's approvals confirmed wrong clocks

**Found by** a model that tested [the fix for lasting wrong clocks](../clocks/lasting-wrong-clocks-lock-shard.md) on real processes.

**How it showed.** A key epoch under clocks that were ahead moved log time to them, which locks the shard.

**Cause.** Valid approvals counted as agreement with the cluster's time, although they last 24 hours.

**Fix.** They advance log time only to their own time.

**Test.** `sim.TestEpochWithCorrectApprovalsTakesNoWrongClusterTime`.
