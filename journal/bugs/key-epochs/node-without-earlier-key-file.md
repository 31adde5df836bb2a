# A node without an earlier key file counted as a signer

**Found by** a model that tested key epochs.

**How it showed.** A refresh ran while operator 5 was down, so epoch 0 was not retired. Operator 4 restored its node with only the newest key file. It was ready, `status` called
the restart of another node safe, and after that restart nothing was signed.

**Cause.** The leader chose keys by the holders in the ledger, which does not know which files a node has loaded. Only a newcomer's readiness looked at shares.

**Fix.** Each node reports the earliest epoch from which on it has all its key files. The leader counts it as a holder only from that epoch on, so it picks the new shares.
The node's readiness treats it like a newcomer of that epoch, and `status` names the missing file for as long as the epoch is not retired. An alarm was the alternative, but
it would stay until a restart, and the shard would still not sign.

**Cost.** One byte in each peer status.

**Tests.** `sim.TestNodeWithOnlyItsNewestKeyFileSigns`, `sim.TestNodeWithoutAnEarlierKeyFileIsUnreadyUntilItHasNewShares`, `health.TestMissingEarlierKeyFileIsAProblem`.
