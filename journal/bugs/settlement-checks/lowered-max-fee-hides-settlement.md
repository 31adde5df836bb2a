# A lowered `max_fee` hid a settled payment

**Found by** a model that tested the clients.

**How it showed.** After `max_fee` was lowered, each retry of a settled Solana payment was rejected, and read `unknown`.

**Cause.** The fee was checked before the stored result was read.

**Fix.** A stored result is returned whatever the fee.

**Cost.** None.

**Test.** `relay.TestResultOutlivesALowerMaxFee`.
