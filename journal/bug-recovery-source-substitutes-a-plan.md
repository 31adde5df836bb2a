# A dishonest source could substitute the dropped seals of an abandoned plan

**Found by** a model that reviewed the changed tests, by reading. Another reproduced it in the simulation.

**How it showed.** Three operators approve a plan, and then one with more dropped seals for the same index. The source writes the first plan's signed command after the freeze. No replica stopped.

**Cause.** Replicas required any command with three signatures.

**Fix.** A plan has the hash of each of its commands, in `command_hashes`, and replicas require those.

**Cost.** One hash for each entry in an approval.

**Test.** `sim.TestSourceOfARecoveryCannotSubstituteAnAbandonedPlan`.
