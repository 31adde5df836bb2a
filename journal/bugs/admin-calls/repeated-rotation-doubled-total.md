# A repeated rotation counted an agent's total twice

**Found by** a model that tested the caps.

**How it showed.** A rotation was rolled back by an edit, the old key paid $1, and the rotation was repeated. The total was $121 in a wallet that had signed $61.

**Cause.** A charge cleared the link to the successor, and with it the knowledge that the successor had the first $60.

**Fix.** From entry version 5 a wallet stores each rotation, with the old key's own sums at that time. A rotation to a key that has sums reads these records backwards until both keys' ancestries meet, and adds exactly what the new key lacks. A lost payment or a refund follows the same records forwards, to every key that inherited it, however long the chain is. That also ends the gap in which a key that over 16 rotations had skipped lacked a lost payment.

**Rejected.** Keeping only the last successor's share counted too much after rollbacks to two keys. One total for all linked keys would make a key that is added again share its successor's budget. A vector of all ancestors in each key grows with the square of the rotations.

**What remains.** The ledger cannot order a lost payment and a rotation, so the payment counts for the successors of a key that has sealed nothing since its rotation. Keys whose link a charge cleared before the upgrade can still count a payment twice.

**Cost.** About 100 stored bytes for each rotation in a wallet with agent limits. A rotation to an earlier key and a reconciliation's line read one record for each rotation that they cross. A key that no rotation has involved crosses none. A change of several wallets or lines that would cross over 20,000 gets 400, and must be split. The check of a copied state takes a wallet's agent totals as lower bounds if entry version 4 would have counted too much.

**Test.** `policy.TestRandomRotationsCountEveryPaymentOnce`, `ledger.TestAgentTotalsMatchModelThroughRotationsAndReconciliations`, `ledger.TestRollbacksOfRotationsToTwoKeysCountEachPaymentOnce` and `ledger.TestLostPaymentCountsForEveryKeyOfALongChain`.
