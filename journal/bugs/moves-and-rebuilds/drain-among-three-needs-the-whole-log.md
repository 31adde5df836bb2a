# With two operators down, a drain stalled if no voter had the whole log

**Found by** a model that tested moves, as [a remainder of another fix](drain-stalls-behind-leaders-checkpoint.md).

**Cause.** A new replica did not count its sibling's signature of a checkpoint, because [the move could discard the last copy of entries](../../stalls-during-moves.md) that the absent two lack.

**Fix.** The replica now [retains its checkpoint](rebuilt-nodes-discard-their-checkpoints.md) for them. So it counts the sibling, once a replay has proved impossible and no third other operator is up.

**Cost.** If that node then lacks space and the other two lose their disks, the shard needs a recovery. Before, the old node could have served its log or archives.

**Tests.** `sim.TestDrainWithTwoOperatorsDownAndNoLeaderWithTheWholeLog`, `sim.TestAbsentOperatorsCatchUpFromAMoveAmongThree`.
