# An honest recovery was stopped by its source's nonce from an earlier key epoch

**Found by** a model that reviewed the [fix of a repeated recovery's nonce](../recovery/repeated-recovery-reuses-its-nonce.md), in the simulation.

**How it showed.** The source's clock is a day ahead at `apply`, and its data is backed up before it starts. After a key epoch, a second recovery continues from that backup. The ledger ignored the new freeze, so the replicas stopped and blamed the source.

**Cause.** `apply` recognized its own uncommitted freeze by signing it again, with the newest epoch's key.

**First fix.** `apply` verified the signature under each epoch from the committed one on. An uncommitted freeze of the slot's previous holder still had that effect, as a review predicted and the simulation showed.

**Fix.** From entry version 5, three operators approve a freeze for one index, so it cannot be replayed. The ledger therefore accepts any nonce, and raises one that is too low. `apply` no longer searches the log.

**Rejected, by reading.** Counting departed keys' signatures, which lets a leaked key exhaust the sequence offset. Applying the uncommitted entries first, which can need a history segment.

**Cost.** None.

**Tests.** `sim.TestRecoveryAfterAKeyEpochExceedsTheNonceOfAnUncommittedFreeze` and `sim.TestNewcomersRecoveryFreezesAfterAnUncommittedFreezeOfItsPredecessor`.
