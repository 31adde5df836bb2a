# A withdrawal was authorized after the freeze that was meant to stop it

**Found by** a model that read the manual's limits and the journal.

**How it showed.** A freeze ended only authorized withdrawals. One that was collecting votes could reach its quorum afterwards, and the manual gave a procedure of ten minutes.

**Cause.** Withdrawal votes name no policy version, and the freeze did not visit them.

**Fix.** From entry version 5 an admin's freeze, by the call or by an edit, discards the pending withdrawals of its target. Discarding alone is not enough, because two delayed votes of other admins would form a new quorum. So a withdrawal that a freeze has discarded takes no further vote. The platform's freeze discards nothing, or it could block withdrawals. During a recovery's freeze the votes stay until the unfreeze, which warns that the lost log may have signed them.

**What remains.** With a quorum of 1, one stolen key can still withdraw from a frozen business.

**Cost.** A stopped withdrawal needs a new request ID. A stolen admin key can stop withdrawals until it is removed, as it could stop authorized ones.

**Test.** `ledger.TestFreezeDiscardsPendingWithdrawals`, `ledger.TestDelayedVotesDoNotReviveAFrozenWithdrawal` and `ledger.TestPlatformFreezeKeepsPendingWithdrawals`.

`ledger.TestFreezeStopsTheWithdrawalOfAnotherAdminWithQuorumOne` is an expected failure for what remains open.
