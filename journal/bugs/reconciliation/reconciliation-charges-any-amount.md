# During a reconciliation, any amount counted against the caps

**Found by** a model that tested the ledger's fixes.

**How it showed.** The agent of a wallet with a $10 cap sent a new payment of $2,000,000 before the unfreeze. Every other wallet of the business was then refused for the day.

**Cause.** [The unknown outcome](reconciliation-signs-twice.md) charged an intent that no rule had checked. No release had this bug.

**Failed fix.** Such a payment charged its business at most what its wallet's daily cap had left. That [let caps be exceeded](lost-cap-increase-exceeds-cap.md), which is worse, so it was undone.

**Still open.** The nodes hold the same data whether the payment is new, or the lost log raised the wallet's limits, signed it and lowered them again. They count it, and the
admins can raise or remove the business's cap for that day.

**Test.** `ledger.TestUnknownOutcomeLeavesTheBusinessCapToOtherWallets` is expected to fail.

`ledger.TestSupersededRefusalLeavesTheBusinessCapToOtherWallets` is expected to fail too.

**Later.** feba2200 removed `TestUnknownOutcomeLeavesTheBusinessCapToOtherWallets` and `TestSupersededRefusalLeavesTheBusinessCapToOtherWallets`. A resent payment or a refusal is no longer charged, and the admin quorum lists the amounts (`ledger.TestListedPaymentsCountAgainstEveryCap`).
