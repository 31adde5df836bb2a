# Lost fees escaped the fee caps of the month and the business

**Found by** a model that fixed [lost edits of payees](lost-payee-edit.md), by reading. Another reproduced it in the ledger.

**How it showed.** A recovery loses the removal of a wallet's explicit fee cap, and later payments. The admins list those, and then repeat the edit. Further fees were signed beyond both caps.

**Cause.** A lost fee took its sums from the policy in force at the list, and a wallet with an explicit fee cap counts in neither.

**Fix.** Under `rule.LostFeeScopes`, a lost fee counts in both. No order of steps could decide it: "remove the cap, then pay" and "pay, then remove it" leave the same list and edit.

**Cost.** The lost fees of a wallet that always had an explicit cap use the business's fee cap until midnight UTC. A corrected line with a lower `fee` refunds them.

**Test.** `ledger.TestLostFeeCountsWheneverTheRemovalOfAFeeCapIsRepeated`.
