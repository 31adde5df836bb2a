# Fees escaped the relay's limits

**Found by** a model that collected the known limits.

**How it showed.** Base's L1 data fee came on top of `max_fee`. A settled Solana payment that was delivered again after 7 days was charged again. After `max_fee` was lowered, the retry of a settled payment was rejected.

**Cause.** The fee cap used all of `max_fee`, results were deleted while their payments were still accepted, and the fee was checked before the stored result was read.

**Fix.** Twice the oracle's bound of the L1 fee is subtracted from `max_fee`. No field of a transaction limits that fee, so a greater rise before the block still exceeds it (`relay.TestRiseOfTheL1DataFeeStaysWithinMaxFee`). A contract cannot help, because a reverted transaction pays that fee too. The budget counts the real fee, and preflights fail while it is too high, so only batches that are already sent can exceed it. A Solana payment that was signed over 7 days ago is rejected, by the sender's own times. A stored result is returned whatever the fee.

**Cost.** One more RPC call a second on Base.

**Tests.** `relay.TestMaxFeeIncludesTheL1DataFee`, `relay.TestPaymentOlderThanStoredResultsIsNotChargedAgain` and `relay.TestResultOutlivesALowerMaxFee`.
