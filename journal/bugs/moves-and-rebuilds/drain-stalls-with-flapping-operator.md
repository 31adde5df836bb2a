# With one operator down and one flapping, a drain stalled

**Found by** a model that tested consensus, on real processes. It was a regression of [the fix for slow rebuilds](rebuild-at-two-megabits.md).

**How it showed.** While the second operator lost 60 to 70% of its packets, a drain took from 25 s to over 47 s. It had taken 2 to 8 s.

**Cause.** A new replica waited for an unresponsive operator to sign a checkpoint, and every connection of that operator renewed the wait. So it neither fetched nor replayed.

**Fix.** The wait ends 5 s after the join, or after the node's last download of a checkpoint. The same drains took 1 to 11 s. A rebuild at 2 Mbit/s took 212 s, with all eight checkpoints.

**Failed attempt.** Counting from the join alone. In the simulation, shards that were queued behind eight slow downloads then replayed their logs.

**Cost.** Beside such an operator, each group of eight moves can still wait 5 s, plus a failed fetch. Statuses that are 5 s late without a download cause a replay.

**Tests.** `sim.TestDrainFinishesWhileTheThirdSignerIsFlapping`, `sim.TestQueuedShardsDoNotReplayWhileDownloadsDelayTheStatuses`.
