# A recovery refused every copy with an abandoned wallet

**Found by** a model that tested the import of copied states.

**How it showed.** After `--abandon-unconfirmed` had dropped a wallet, each copy of its shard failed with "operators [] signed".

**Cause.** The proof of an address came from the batches that its wallet retains, and an abandoned wallet retains none.

**Fix.** The check takes the proof from the batch that generated the key, which keeps its signatures.

**Rejected.** Accepting such a wallet without a proof: replicas attest its address, so a forged copy could name any.

**Cost.** None.

**Tests.** `ledger.TestOnlyALostWalletThatNeverHadFiveHoldersIsAbandoned`, through the fixture's check of its state.
