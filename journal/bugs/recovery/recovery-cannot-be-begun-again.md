# A recovery could not be begun again

**Found by** a model that tested the operator's tools.

**Symptom.** If the source's disk failed after `apply`, `inspect` found no log on the other survivor.

**Cause.** `apply` clears a rejoining replica's ID, and `inspect` skipped every log without an ID of its node.

**Fix.** Such a log, or a copied one, is reported under an ID that is derived from its last position, and takes that ID if it becomes the source.

**What the first fix missed.** A shard that was imported from the source after `apply` kept the abandoned recovery's epoch. If the next recovery had a lower
index, that replica was never admitted (15 of 1,500 seeds). An import now drops a recovery that its state has not reached.

**Cost.** None.

**Tests.** `sim.TestRecoveryCanBeBegunAgainWithoutTheSource`, `sim.TestRandomRecoveries`.
