# A withdrawal was authorized after the freeze that was meant to stop it

**Found by** a model that read the manual's limits and the journal.

**How it showed.** A freeze ended only authorized withdrawals. One that was collecting votes could reach its quorum afterwards, and the manual gave a procedure of ten minutes.

**Cause.** Withdrawal votes name no policy version, and the freeze did not visit them.

**Fix.** From entry version 5 an admin's freeze, by the call or by an edit, discards the pending withdrawals of its target. Discarding alone is not enough, because two delayed votes of other admins would form a new quorum. So a withdrawal that a freeze has discarded takes no further vote. The platform's freeze discards nothing, or it could block withdrawals. During a recovery's freeze the votes stay until the unfreeze, which warns that the lost log may have signed them.

**What remains.** With a quorum of 1, one stolen key can still withdraw from a frozen business, and no rule can prevent that. Rejecting its withdrawal would cost it one more request, which lifts the freeze or removes the admin who froze. To stop those too, every change would need the consent of that admin. The ledger cannot tell which key is stolen, so the thief could then freeze and veto its own removal, and an admin who lost a key after a freeze would lock the funds for good. That is a quorum of 2 without a third key. The honest admin's defense is to remove the key, which takes one request, as a freeze does.

**Cost.** A stopped withdrawal needs a new request ID. A stolen admin key can stop withdrawals until it is removed, as it could stop authorized ones.

**Test.** `ledger.TestFreezeDiscardsPendingWithdrawals`, `ledger.TestDelayedVotesDoNotReviveAFrozenWithdrawal` and `ledger.TestPlatformFreezeKeepsPendingWithdrawals`.

`ledger.TestFreezeStopsTheWithdrawalOfAnotherAdminWithQuorumOne` is an expected failure for what remains open.
