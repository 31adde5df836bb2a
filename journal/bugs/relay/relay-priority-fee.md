# The relay's Solana priority fee never fell

**Found by** a model that tested outside services and formats.

**How it showed.** A payment cost 10,025 lamports before a congestion, and 85,000 after 750 calm slots.

**Cause.** `getRecentPrioritizationFees` for the gas account returns at least the relay's own bid.

**Fix.** The call names no account, so it returns the lowest prices of whole blocks.

**Cost.** Contention for one token account still does not raise the price.

**Tests.** `relay.TestPriorityFeeIgnoresTheRelaysOwnBids`.
