# An exempt wallet's reserved fees use the business's fee cap

**Found by** a model that tested the new fee caps. **Open; no fix was tried.**

**How it showed.** A wallet with its own `daily_fee_cap_lamports` had a pending payment with a large fee. Another wallet's payment was refused with `fee_cap_exceeded` until that one was signed.

**Cause.** `addReservedFee` adds every fee to the business's reserved sum, while the sealed sum leaves out exempt wallets. A fix must allow for an edit between a reservation and its release.

**Test.** `ledger.TestReservedFeeOfAnExemptWalletLeavesTheBusinessFeeCap` is expected to fail.
