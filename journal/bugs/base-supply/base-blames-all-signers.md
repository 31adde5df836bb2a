# A Base round that timed out blamed all three signers

**Found by** a model that traced the unexplained failure of `TestSwappedSuffixOpensNothing/cap_30` ([speed-review.md](../../speed-review.md)).

**How it showed.** Run commit by commit, that case fails from 53c4251 to cb7b752 with "the first side did not spend the cap". Nothing was signed
wrongly: one payment was still trying signers after 4 s. It passes from a74677f on, which did not change the choice of signers. With two followers that send their status but
get no log entries, Base payments still missed the 2 s of P5 in 2 of 28 seeds.

**Cause.** A signer that lacks the entry waits for it, and in ECDSA the other two then cannot reply either. The coordinator counted a failure for all three,
so the counts stayed level, and it tried the ten sets of signers almost at random, with a growing timeout.

**Fix.** If some of the silent signers have not reported the evaluation as applied, only they are blamed.

**Cost.** None in formats or messages. A status is up to 100 ms old, so the first timeouts can still blame a healthy follower.

**Test.** `sim.TestBaseRoundsAvoidSignersWhoseLogIsStuck`.
