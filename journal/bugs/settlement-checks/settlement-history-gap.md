# A gap in a server's history made a paid Solana payment `expired`

**Found by** a model that collected the known limits.

**How it showed.** With the payment's transaction missing from the middle or the end of `getSignaturesForAddress`, `settlement` said `expired`, which permits paying again. A known transaction ID did not help if the server lacked the block.

**Cause.** The check required only that the history reached back far enough.

**Fix.** Before `expired`, the account's finalized balance is followed back through each listed transaction to one from before the payment. A balance that does not connect gives `unknown`. That missed omitted transactions that sum to zero, and it is skipped if the ID is known and the account has over 1,000 transactions in the period.
So the server must also have every block that could hold the payment. It reports a missing block as a skipped slot, but only a block raises the height: for each 1,000 slots, the count from `getBlocks` must equal the rise of the height.
The range starts an hour before the payment, and ends 300 blocks after a block that follows the signature by 5 minutes. A gap elsewhere does not matter.
Behind a load balancer, one backend could still vouch for the blocks that another's index lacked. The heights prove the list of slots whichever backend answers, and a block's own answer is complete or an error.
So the check finds the blockhash among those slots, and reads the 300 blocks after it. A blockhash that none has can only be valid in the first 300. A block that has the transaction gives `unknown`.
A model that tested this found that the relay searched from the time of the delivery, which took 108,000 calls for one that was 12 hours late. It now searches from the sender's time of the signature, and any search gives `unknown` after 20,000 headers (`settlement.TestLateDeliveryReadsFewBlocks`).

**Cost.** Up to 1,000 downloads for a wallet with an expired payment, and about 40 calls for the blocks, which the payments of a run share. The scan adds 300 blocks and a few hundred headers, also shared, or about 12,000 headers for an unknown blockhash. It needs whole blocks of several megabytes if another key paid the fee, except in the relay, which knows the ID. A server that lists transactions without serving them no longer proves an expiry.

**Tests.** `settlement.TestGapInTheHistoryDoesNotProveExpiry`, `settlement.TestGapWhoseTransfersSumToZeroDoesNotProveExpiry`, `settlement.TestMissingBlockOfABusyWalletDoesNotProveExpiry`, `settlement.TestOnlyMissingBlocksNearAPaymentPreventExpiry`, `settlement.TestBlocksOfAnotherBackendDoNotProveExpiry` and `settlement.TestUnreadableBlockDoesNotProveExpiry`.
