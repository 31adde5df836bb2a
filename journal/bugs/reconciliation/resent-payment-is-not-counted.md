# A lost payment that is sent again is not always counted

**Found by** a model that tested recoveries.

**How it showed.** $500 were signed under a $300 cap, in two ways. The source's last, uncommitted entry closed the wallet, so the lost payment got 403. Or both sides of a fork
had signed the request ID, the kept side on the previous day, so the resend got that signature or 409.

**Cause.** Only a new request ID from a current agent becomes `outcome_unknown`, which is what counts it.

**Still open.** No fix was built. These were rejected by argument:

- Charging every payment that was sealed since `lost_since` again puts a fork's whole volume, or with an unknown start the whole history, on one day.
- Charging each resend does the same, because admins resend every payment that the chain shows. Charging only a 409 would give a rejected request an effect.
- Letting admins send a closed wallet's payments needs a new right in the node and the clients, and cannot help a wallet whose creation was lost.

The manual has the admins lower the caps.

**Test.** `ledger.TestEveryResentPaymentCountsOnTheDayOfTheRecovery` is expected to fail.

`ledger.TestResentPaymentOfAMissingWalletCounts` is expected to fail too.

**Later.** feba2200 removed `TestEveryResentPaymentCountsOnTheDayOfTheRecovery` and `TestResentPaymentOfAMissingWalletCounts`. Its lists fixed both cases (`ledger.TestListedPaymentCountsWhateverTheLogHasForItsRequestID`, `ledger.TestDroppedSealOfAMissingWalletCountsAndStaysConsumed`, `ledger.TestListWithAMissingWalletIsRejected`).
