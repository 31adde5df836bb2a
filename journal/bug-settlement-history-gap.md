# A gap in a server's history made a paid Solana payment `expired`

**Found by** a model that collected the known limits.

**How it showed.** With the payment's transaction missing from the middle or the end of `getSignaturesForAddress`, `settlement` said `expired`, which permits paying again. A known transaction ID did not help if the server lacked the block.

**Cause.** The check required only that the history reached back far enough.

**Fix.** Before `expired`, the account's finalized balance is followed back through each listed transaction to one from before the payment. A balance that does not connect gives `unknown`. That missed omitted transactions that sum to zero, and it is skipped if the ID is known and the account has over 1,000 transactions in the period.
So the server must also have every block that could hold the payment. It reports a missing block as a skipped slot, but only a block raises the height: for each 1,000 slots, the count from `getBlocks` must equal the rise of the height.
The range starts an hour before the payment, and ends 300 blocks after a block that follows the signature by 5 minutes. A gap elsewhere does not matter. One backend of a load balancer can still vouch for another's blocks, and then only the balances show the gap.

**Cost.** Up to 1,000 downloads for a wallet with an expired payment, and about 40 calls for the blocks, which the payments of a run share. A server that lists transactions without serving them no longer proves an expiry.

**Tests.** `settlement.TestGapInTheHistoryDoesNotProveExpiry`, `settlement.TestGapWhoseTransfersSumToZeroDoesNotProveExpiry`, `settlement.TestMissingBlockOfABusyWalletDoesNotProveExpiry` and `settlement.TestOnlyMissingBlocksNearAPaymentPreventExpiry`.

`settlement.TestBlocksOfAnotherBackendDoNotProveExpiry` is an expected failure for what remains open.
