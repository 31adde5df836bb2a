# A dishonest source could substitute the dropped seals of an abandoned plan

**Found by** a model that reviewed the changed tests, by reading. Another reproduced it in the simulation.

**How it showed.** Three operators approve a plan, and then one with more dropped seals for the same index. The source writes the first plan's signed command after the freeze. No replica stopped.

**Cause.** Replicas required any command with three signatures.

**Fix.** A plan has a hash of its commands, and replicas [require it](recovery-source-omits-the-freeze.md).

**Cost.** One hash for each plan.

**Test.** `sim.TestSourceOfARecoveryCannotSubstituteAnAbandonedPlan`.
