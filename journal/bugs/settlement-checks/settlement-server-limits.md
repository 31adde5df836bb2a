# Settlement gave up on rate limits and on pruned servers

**Found by** a model that tried public bug reports of other projects.

**How it showed.** Every row was `unknown` after half a second of HTTP 429 with a provider's error code, and on a server with 30 days of blocks.

**Cause.** The JSON-RPC library hides the status of a response that it can decode. The search for a block by time began at half the chain's height.

**Fix.** The HTTP client reports the status, and an error message that names a rate limit counts too. The codes do not serve, because they mean
other things on Solana. The search starts at the finalized block, and takes a missing block for an old one.

**Cost.** A spent quota delays the run by 30 seconds for each method.

**Tests.** `chainrpc.TestCallRetriesAfterRateLimit`, `chainrpc.TestLastingRateLimitIsAwaitedOnce` and `settlement.TestBlockSearchNeedsNoOlderBlocks`.
