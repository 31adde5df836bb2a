# A waiting payment uses the cap of unlisted payees after a recovery (open)

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** `unlisted_payees` allowed $5 a day, and a payment of $200 waited for approvers outside that cap. After a recovery and an empty list, the cap had $200, and a payment of $1 waited for approvers too. That lasts until midnight UTC.

**Cause.** A reconciliation charges each payment that was open, because the lost log may have signed it. Only the payee and the line's `unlisted_payee` decide whether it counts as unlisted.

**Why it is open.** Keeping the payment's last scope would let money pass the cap. The lost log may have an approval, an edit that removes `required_approvals`, and a seal, which then counts in the cap. A recovery that loses those has the same state and the same list as one that loses nothing. `ledger.TestWaitingPaymentThatALostEditMayHaveAllowedUsesTheUnlistedCap` runs both histories. So no rule is exact, and the ledger takes the side on which no cap is exceeded. Only the admins know of a lost edit, and `ledger.TestAdminsKeepAWaitingPaymentOutOfTheUnlistedCap` shows the two ways in which they can say so.

**Test.** `ledger.TestWaitingPaymentUsesNoUnlistedCapAfterARecovery` expects the failure.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
