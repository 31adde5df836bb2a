# One failed call restarted the relay's scan of blocks

**Found by** a model that tested the clients, by reading.

**How it showed.** With an RPC server that failed one call of `getBlock` in 150, an expired Solana payment stayed `unknown`, and the relay read the same blocks again and again.

**Cause.** Proving an expiry takes over 300 blocks, and each round of checks began with empty caches.

**Fix.** A relay keeps one `settlement.BlockCache`. It holds only finalized blocks, and no header without a time. Each round keeps its own lock, so that a long scan delays no later round.

**Cost.** The relay keeps the digests of up to 4,096 blocks, about 100 MB at 3,000 transactions each. The lists of `getBlocks` are still read again, because one backend's list can be incomplete.

**Test.** `settlement.TestScanContinuesAfterAFailedCall`.
