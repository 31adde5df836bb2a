# After a lost increase of a cap, the restored cap was exceeded

**Found by** a model that tested recoveries.

**Symptom.** The lost log tripled a cap and used it up. After the documented reconciliation, $100 were signed under a `daily_cap` of $60. The fee cap was exceeded likewise.

**Cause.** Unknown outcomes [counted only up to the surviving policy's caps](reconciliation-charges-any-amount.md), and the admins restore the higher ones afterwards.

**Fix.** The totals of the wallet and the business take the whole amount and fee, and saturate on overflow. The fee is read under no limit.
A business without a cap is not refused for a saturated total, so removing the cap is a way out. `cuvane budget` no longer adds the two totals.

**Failed attempts.** Reordering the manual's steps: refusals are superseded before an admin can act. Charging the business only the part within the wallet's daily cap,
and the rest when that cap was raised during the freeze: a model that tested this found two faults. If the lost log raised a wallet's cap and lowered it again, $100 were signed
under the business's cap of $60. And lowering and restoring a cap charged the business twice. A payment above the surviving fee limit also counted no fee.

**Cost.** Large superseded refusals, or an agent that runs during the reconciliation, can use up their wallet's caps, the monthly one included,
and [their business's daily cap](reconciliation-charges-any-amount.md).

**Tests.** `ledger.TestUnknownOutcomesCountAgainstRestoredCaps`, `ledger.TestSupersededRefusalsCountTheirFullFees`, `ledger/recovery_caps_test.go`, `cli.TestRemainderOfASaturatedBudgetIsZero`.
