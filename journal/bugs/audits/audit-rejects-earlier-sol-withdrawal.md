# `audit verify` rejected an earlier release's unexecutable SOL withdrawal

**Found by** a model that tested the clients. Every export of that business was invalid.

**Cause.** The ledger applies [the new rule](../admin-calls/unexecutable-sol-withdrawal.md) from entry version 3, and the verifier applied it to all records.

**Fix.** The verifier skips the rule, as it does for payments.

**Cost.** None: such a transaction moves no money.

**Test.** `audit.TestUnexecutableSOLWithdrawalOfAnEarlierReleaseIsValid`.
