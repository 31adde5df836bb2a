# Businesses without refusals slowed a recovery

**Found by** a model that tested recoveries.

**Symptom.** With 2,500 businesses in a shard, 4 refusals a second were superseded, and the unfreeze got 429 meanwhile.

**Cause.** Each business that [a step](recovery-entry-is-unbounded.md) passed was charged to its budget of events.

**Fix.** The scan has its own limit, of 25,000 businesses a step.

**Cost.** A step makes up to 25,000 key lookups. A shard with more businesses needs several steps for each round.

**Test.** `ledger.TestBusinessesWithoutPendingRefusalsDoNotShortenAStep`.
