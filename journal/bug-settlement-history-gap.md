# A gap in a server's history made a paid Solana payment `expired`

**Found by** a model that collected the known limits.

**How it showed.** With the payment's transaction missing from the middle or the end of `getSignaturesForAddress`, `settlement` said `expired`, which permits paying again. A known transaction ID did not help if the server lacked the block.

**Cause.** The check required only that the history reached back far enough.

**Fix.** Before `expired`, the account's finalized balance is followed back through each listed transaction to one from before the payment. A balance that does not connect gives `unknown`. Two cases remain: the omitted transactions sum to zero, or the ID is known and the account has over 1,000 transactions in the period. In the second, downloading them all would occupy a relay's server for hours, so the lookup of the ID is the only further evidence.

**Cost.** Up to 1,000 downloads for a wallet with an expired payment. A server that lists transactions without serving them no longer proves an expiry.

**Tests.** `settlement.TestGapInTheHistoryDoesNotProveExpiry`.
