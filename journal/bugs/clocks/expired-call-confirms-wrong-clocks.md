# A call that looked expired confirmed wrong clocks

**Found by** a rerun of the tests of [the fix for lasting wrong clocks](lasting-wrong-clocks-lock-shard.md).

**How it showed.** With three clocks ahead, a correct client's call moved log time to them.

**Cause.** The call looked expired, and the read that explains an expiry counted as agreement with the clocks.

**Fix.** That read confirms only the timestamp's expiry.

**Test.** `sim.TestCallThatWrongClocksTakeForExpiredLocksNoShard`.
