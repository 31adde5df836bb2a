# The relay charged its budget again for an old payment

**Found by** a model that collected the known limits.

**How it showed.** A settled Solana payment that was delivered again after 7 days was charged again.

**Cause.** Results were deleted while their payments were still accepted.

**Fix.** A Solana payment that was signed over 7 days ago is rejected, by the sender's own times.

**Cost.** Such a payment's result is no longer available from the relay.

**Test.** `relay.TestPaymentOlderThanStoredResultsIsNotChargedAgain`.
