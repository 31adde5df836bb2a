# Base's L1 data fee escaped the relay's `max_fee`

**Found by** a model that collected the known limits.

**How it showed.** That fee came on top of `max_fee`.

**Cause.** The fee cap used all of `max_fee`.

**Fix.** Twice the oracle's bound of the L1 fee is subtracted from `max_fee`. No field of a transaction limits that fee, so a greater rise before the block still exceeds it (`relay.TestRiseOfTheL1DataFeeStaysWithinMaxFee`). A contract cannot help, because a reverted transaction pays that fee too. The budget counts the real fee, and preflights fail while it is too high, so only batches that are already sent can exceed it.

**Cost.** One more RPC call a second on Base.

**Test.** `relay.TestMaxFeeIncludesTheL1DataFee`.
