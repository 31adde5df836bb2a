# A freeze of a frozen target stopped nothing

**Found by** three models, which tested the ledger, clients' histories and the admin's command line.

**How it showed.** After the 200 of a freeze of a frozen or closed wallet, or of a frozen business, an authorized withdrawal was signed, and
one more vote completed an earlier unfreeze.

**Cause.** Authorizations and votes end with a new policy version, and such a freeze made none.

**Fix.** From entry version 3, an admin's freeze that is not a replay makes a version if the business has authorized a withdrawal since the
current one. Otherwise it deletes the pending edits that would lift it, and stores its timestamp, so that a delayed unfreeze gets 409.
`audit verify` accepts a freeze's version of a closed wallet.

**Rejected designs.** A version for each freeze lets a stolen admin key void its own removal for ever, lets the platform key block all
withdrawals, and stores a policy each time. A version whenever an unfreeze is pending has the first flaw too, because the thief can propose
one.

**Cost.** Each freeze stores 50 bytes for its receipt and against replays, as before. The timestamps missed an unfreeze from a fast clock,
and [were replaced](delayed-unfreeze.md).

**Tests.** `ledger.TestFreezeOfAFrozenTargetEndsWithdrawals`, the other tests of its file, and
`audit.TestVerifyAcceptsFreezesOfAClosedWallet`.
