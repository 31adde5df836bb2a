# Ending many large reservations stalled a shard

**Found by** a model that tested the ledger's fixes.

**How it showed.** Removing an agent with 16,000 payments, each with four approvals padded to 15 KB, kept another business waiting for 3.8 s. Without padding, 24,000 took 0.23 s.

**Cause.** [One entry ends all reservations](../payments/reservations-outlive-their-end.md), and the quotas bounded their number but not their bytes. No release had this bug.

**Fix.** The businesses of a shard share 256 MiB of decisions on reserved payments. Beyond its share, a business's approvals get `quota_exceeded`, and its retractions work without being stored.

**Cost.** One business can hold 128 MiB, which is about 250,000 ordinary approvals. With 2,000 such padded payments, near that limit, the other business waited 0.22 s.

**Tests.** `ledger.TestDecisionsOfAShardAreBounded`.
