# A later list with `--count-only-listed` waives nothing (partly open)

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The admins reconciled, saw that a payment of $200 counted although it had only waited, and repeated the command with the flag. It reported success, and the $200 stayed in every total.

**Cause.** The flag acts on the queue of open and reported payments, which the first list empties. Their charges are stored by a hash of the request ID, so the ledger cannot enumerate them afterwards.

**Fix of the false success.** Without lines, the command now fails and names the correction: a line with the amount `"0"`. With lines it prints the same text before the confirmation and continues, because the flag still makes those lines replace several reports of their request IDs. `e2e.TestReconciliationEndsAWithdrawalFromAnEmptyWallet` checks both.

**Still open.** The later list still waives nothing, and a direct API call gets no error. The ledger would have to keep the queue after the first list, and refund it in steps. That was not tried. `ledger.TestLaterListWaivesThePaymentsThatItOmits` expects the failure, and shows that lines with the amount zero refund both kinds of payment.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
