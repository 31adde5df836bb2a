# A vote to mark a lost withdrawal counted toward a real one

**Found by** a model that tested the reconciliation's fixes.

**How it showed.** With a quorum of two, one admin voted to use up a lost withdrawal's request ID, and for the unfreeze. The other did the same in the opposite order, and $500 was withdrawn again.

**Cause.** The meaning of the votes was decided at the last one, and a pending withdrawal outlives policy versions.

**Fix.** Lifting a recovery's freeze discards all pending withdrawals. Rejecting the unfreeze instead would let one admin block it.

**Cost.** Entry version 3. Admins vote again for a withdrawal that they still want.

**Test.** `ledger.TestVotesForALostWithdrawalEndWithTheFreeze`.
