# A ready node counted as rebooted again while it received replicas

**Found by** a model that checked clients' records on real processes.

**How it showed.** A node rebooted, or was restored, during a drain, and became ready. After a plain restart with two other operators down, the shards in which it was the voter elected no leader.

**Cause.** The node stored its proof only once every replica was a caught-up voter, but `/readyz` accepts replicas that are arriving from a sibling.

**Fix.** `CheckRecovered` also accepts an arriving replica that had no disk at the start, has stored a new ID since, or has caught up as a learner.

**What remains.** A learner from before the reboot still delays the proof until it has caught up, because its disk may be an image from before its promotion. So does a shard that is halted or has no leader, but the node is then unready.
A proof for each shard would close that, and was not tried.

**Tests.** `sim.TestRebootedNodeProvesItsDiskDuringAMove` and `TestStoredLearnerThatHasNotCaughtUpKeepsItsDiskUnproven`. `TestReadyNodeWithALaggingLearnerVotesAfterARestart` expects the remaining failure.
