# `epoch start` checked only shard 0

**Found by** a model that tested key epochs.

**How it showed.** Between `approve --replace 5` and `start`, two operators each lost a node without shard 0. `start` succeeded and disconnected operator 5, which left two
shards with two voters until an offline recovery.

**Cause.** A node signed its operator's readiness if its own replica of shard 0 was trusted. The checks of all shards and of the wallets ran only in `approve`, up to 24 hours
earlier. So a wallet that was created in between with three holders could lose one too.

**Fix.** While a proposal is being repeated, each voter scans its wallets and open seals twice a second, with the code that `approve` uses. A node lists in its peer status
the successors for which it has the key file and all its voters pass. It signs the readiness only if, in every shard, its operator has a caught-up voter on such a node.
A check in the command alone would have left `POST /v1/epochs` open.

**Cost.** `start` takes one more round of 250 ms, and must reach every node that has a voter. The peer status has a new field.

**What remains.** A disk that is lost in the moment between the third readiness and the switch counts as a failure after the replacement.

**Tests.** `sim.TestEpochWaitsForThreeContinuingVotersOfEveryShard`, `sim.TestEpochWaitsForTheHoldersOfALaterWallet`.
