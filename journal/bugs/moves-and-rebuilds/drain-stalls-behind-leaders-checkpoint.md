# With two operators down, a drain stalled if the leader's log started at a checkpoint

**Found by** a model that tested moves, on real processes.

**How it showed.** After an earlier move of the leader's replica, a drain was unfinished after 45 s, although the two other voters held the whole log. Payments went on.

**Cause.** Only the leader sends entries to a learner, and two operators cannot sign a checkpoint. Placement ignored where each voter's log starts.

**Fix.** While a voter drains and an operator is not caught up, balancing gives a shard only to voters with the whole log, if the leader or a possible successor has it.
With only three operators, a leader whose log starts after a replica's applied index transfers to such a voter. The first condition is the wider one, so the leadership does not return.

**Discarded attempt.** Both conditions depended on the learner's status and on exactly three operators. By reading, a flapping learner or fourth operator would have caused repeated transfers.

**Cost.** One transfer for each such shard, and uneven leadership until the drain ends. A drain still waits for a fourth operator if no voter with the whole log is fit to lead.

**Tests.** `sim.TestDrainWithTwoOperatorsDownAfterTheLeadersCheckpoint`, `placement.TestDrainTransfersEachBlockedShardOnce`.
[A later fix](drain-among-three-needs-the-whole-log.md) covers that case.
