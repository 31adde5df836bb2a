# A repeated rotation counted an agent's total twice

**Found by** a model that tested the caps.

**How it showed.** A rotation was rolled back by an edit, the old key paid $1, and the rotation was repeated. The total was $121 in a wallet that had signed $61.

**Cause.** A charge cleared the link to the successor, and with it the knowledge that the successor had the first $60.

**Fix.** From entry version 5 a key keeps the sums that its last successor inherited, and a rotation adds only the rest.

**Cost.** A longer record for such a key. The check of a copied state takes that wallet's agent totals as lower bounds, to accept both versions. Only the last successor is kept, so rollbacks to several keys in turn can still count too much, never too little.

**Test.** `ledger.TestRotationAfterARollbackCountsEachPaymentOnce`.
