# A recovery's entry needed unbounded memory

**Found by** a model that tested recoveries.

**Symptom.** With an unknown start and a million refusals, a node needed up to 5.4 GiB, and the shard served after 180 s.

**Cause.** One entry superseded every refusal, and the next charged them all.

**Fix.** The entry stores a range for each business. Later entries supersede and charge at most 2,500 refusals each, round-robin. A refusal in the range already reads `outcome_unknown`.

**Cost.** Until its range is done, a business's unfreeze gets 429, because charges and payload keys are missing. So do its lists of payments, whose pages could miss a payment that a step moves.
The recovery's entry still visits each business once, as the freeze does.

**Test.** `ledger.TestRefusalsAreSupersededInBoundedSteps`.
