# A reconciliation could not mark an executed withdrawal

**Found by** a model that tested the business tools' fixes.

**How it showed.** A recovery lost a withdrawal of $500 out of $600. Its repeat during the freeze stopped at the simulation, and the console said "never signed".
After the unfreeze and a deposit, the same request ID paid again. The dry run also said `allowed` for bytes that then failed the ID.

**Cause.** Only submitted bytes used up the request ID, and the command builds none that cannot execute.

**Fix.** During a recovery's freeze, the authorization itself ends the ID as `failed` with `outcome_unknown`. The dry run reports a stored failure or refusal.
If `--all` finds no balance then, it stands for 1 unit.

**Cost.** A rule of entry version 3. Such a payment has no transaction.

**Tests.** `ledger.TestAuthorizationAloneEndsALostWithdrawal` and `e2e.TestReconciliationEndsAWithdrawalFromAnEmptyWallet`.
