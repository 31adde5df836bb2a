# The Base relay resent a dropped block too late, and charged for a lagging count

**Found by** models that tested the connectors and outside services.

**How it showed.** After a reorganization the payment expired unsent. A transaction count that was one block behind made the budget count 3.4 times the real fees.

**Cause.** A batch was forgotten at its receipt. Its deliveries were checked again only at finality, after their expiry, and a lower count got a new batch for a used nonce.

**Fix.** A batch is kept until its block is finalized, and the count is read every second. If it falls, a receipt that still exists corrects it. Otherwise the fee is refunded and the same batch is sent again.

**Cost.** About 500 bytes of memory and disk for each payment until finality, and one RPC call a second.

**Tests.** `relay.TestPaymentOfADroppedBlockIsSentAgainBeforeFinality` and `relay.TestLaggingTransactionCountCostsNoFee`, whose chain finalizes a block after its authorizations have expired.
