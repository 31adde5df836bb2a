# A lost payment did not count for a key after 17 rotations

**Found by** a model that collected the known limits.

**How it showed.** The agent's current key regained the lost amount.

**Cause.** The charge followed at most 16 successors, to bound the work in `Apply`.

**Fix.** It also reaches the key that no rotation has replaced. Every sixteenth key of a longer chain gets a shortcut to that one, so each chain is walked once. The skipped keys lack the charge, which matters only if one is added again.

**Cost.** A rule of entry version 5.

**Tests.** `ledger.TestLostPaymentCountsForTheCurrentKeyAfterManyRotations`.
