# `change sign` called a failed withdrawal authorized

**Found by** a model that tested the business tools' fixes.

**How it showed.** It exited with 0 and said how to send a withdrawal that had failed, or was signed.

**Cause.** The cluster also acknowledges a vote for a withdrawal that has a payment.

**Fix.** The command reads the payment, and reports its verdict.

**Cost.** One more read.

**Tests.** `cli.TestWithdrawSignsOnlyWhatCanExecute`.
