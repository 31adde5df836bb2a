# With two operators down, a balancing move stalled if the leader's log started at a checkpoint

The model that fixed [the same stall of a drain](drain-stalls-behind-leaders-checkpoint.md) found it.

**How it showed.** The move was unfinished after 45 s, although two voters held the whole log. Payments went on.

**Cause.** Only a drain gave the leadership to a voter with the whole log.

**Fix.** So does a replica that is arriving at an operator's other node.

**Cost.** One transfer for each such shard, and possibly two more each time that node restarts during the move.

**Test.** `sim.TestBalancingMoveWithTwoOperatorsDownAfterTheLeadersCheckpoint`.
