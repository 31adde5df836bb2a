# An exempt wallet's reserved fees used the business's fee cap

**Found by** a model that tested the new fee caps.

**How it showed.** A wallet with its own `daily_fee_cap_lamports` had a pending payment with a large fee. Another wallet's payment was refused with `fee_cap_exceeded` until that one was signed.

**Cause.** The reservation, the charge and the refund each decided for themselves, under the policy of the moment, which sums a fee belongs to.

**Fix.** The evaluation decides it once, and stores one bit for each sum in the payment's scope. The check of a copied state recomputes all four sums from those bits. `budget` shows what each cap leaves.

**Cost.** Two stored bytes for a payment whose wallet pays a fee under a monthly or a business cap. A payment that was reserved before its wallet got its own fee cap counts for the business until its next evaluation.

**Test.** `ledger.TestReservedFeeOfAnExemptWalletLeavesTheBusinessFeeCap`, `ledger.TestFeeCapsMatchModel` and `ledger.TestRecoveryRefusesForgedFeeTotals`.
