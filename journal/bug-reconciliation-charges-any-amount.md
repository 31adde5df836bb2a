# During a reconciliation, any amount counted against the caps

**Found by** a model that tested the ledger's fixes.

**How it showed.** The agent of a wallet with a $10 cap sent a new payment of $2,000,000 before the unfreeze. Every other wallet of the business was then refused for the day.

**Cause.** [The unknown outcome](bug-reconciliation-signs-twice.md) charged an intent that no rule had checked. No release had this bug.

**Fix.** Such a payment charges its business at most what its wallet's daily cap has left.

**Cost.** The first fix also limited the wallet's own totals, which [let a restored cap be exceeded](bug-lost-cap-increase-exceeds-cap.md).

**Tests.** `ledger.TestUnknownOutcomesChargeTheBusinessAtMostTheWalletsDailyCap`.
