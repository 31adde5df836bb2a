# Restarted replicas offered no retained checkpoint

**Found by** a model that checked clients' records on real processes.

**How it showed.** Two rebuilt operators restarted while the shard had no quorum. A lagging third operator returned and could fetch no checkpoint, so the three signed nothing.

**Cause.** Only a caught-up replica answered a request for a checkpoint. The two could catch up only by a commit, which needed the third.

**Fix.** A replica that has not caught up also sends its retained certificate, if it has a leader and is neither halted nor restored. The receiver verifies the three signatures, and that the checkpoint extends its own log.

**Test.** `sim.TestHoldersThatRestartWithoutAQuorumServeTheirRetainedCheckpoint`.
