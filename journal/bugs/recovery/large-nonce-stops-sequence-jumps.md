# One large nonce stopped all later jumps of event numbers

**Found by** a model that fixed the recovery.

**Symptom.** After a freeze with a nonce of 2^52, or with the time of a fast clock, later recoveries reused the numbers of lost events.

**Cause.** The offset was the highest nonce of any operator.

**Fix.** The offset is stored. A nonce that is not ahead of it adds an eighth of the time since that operator's previous nonce, so an operator can exhaust only its own part of the range. Even if all five do, 10^15 events
fit below 2^53.

**Cost.** One more field in the ledger's metadata. A cursor from after a large nonce that was itself lost stays ahead of all events.

**Test.** `ledger.TestLargestNonceDoesNotStopLaterJumps`.
