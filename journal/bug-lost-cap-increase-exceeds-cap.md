# After a lost increase of a cap, the restored cap was exceeded

**Found by** a model that tested recoveries.

**Symptom.** The lost log tripled a cap and used it up. After the documented reconciliation, $100 were signed under a `daily_cap` of $60. The fee cap was exceeded likewise.

**Cause.** Unknown outcomes [counted only up to the surviving policy's caps](bug-reconciliation-charges-any-amount.md), and the admins restore the higher ones afterwards.

**Fix.** A wallet's totals take the whole amount and fee, and saturate on overflow. The business's total still takes only the part within the wallet's daily cap,
and takes the rest as far as that cap is raised during the freeze.

**Rejected.** Reordering the manual's steps: refusals are superseded before an admin can act. Charging the business in full: one agent could block all its wallets.

**Cost.** Large superseded refusals, or an agent that runs during the reconciliation, can use up their own wallet's caps, the monthly one included.
A transaction that the surviving policy's chain limits reject has no known fee, so the manual restores those limits first.

**Still open.** A model that tested this fix found two faults, for which no fix was tried. If the lost log raised a wallet's cap and lowered it again, the business
misses the excess: $100 were signed under its cap of $60. And lowering and restoring a cap during the freeze charges the business twice. Charging the business in full
would remove both, at the cost above. Storing each wallet's uncharged total would remove only the second. `ledger/recovery_known_test.go` has both as expected failures.

**Tests.** `ledger.TestUnknownOutcomesCountAgainstRestoredCaps`, `ledger.TestSupersededRefusalsCountTheirFullFees`.
