# An honest recovery was stopped by its source's nonce from an earlier key epoch

**Found by** a model that reviewed the [fix of a repeated recovery's nonce](bug-repeated-recovery-reuses-its-nonce.md), in the simulation.

**How it showed.** The source's clock is a day ahead at `apply`, and its data is backed up before it starts. After a key epoch, a second recovery continues from that backup. The ledger ignored the new freeze, so the replicas stopped and blamed the source.

**Cause.** `apply` recognized its own uncommitted freeze by signing it again, with the newest epoch's key.

**Fix.** It verifies the signature under each epoch from the committed one on.

**What remains.** By reading, an uncommitted freeze of the slot's previous holder has the same effect, if that clock was ahead of the newcomer's. One more recovery ends it.

**Cost.** None.

**Test.** `sim.TestRecoveryAfterAKeyEpochExceedsTheNonceOfAnUncommittedFreeze`.
