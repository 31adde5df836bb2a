# A dishonest source of a recovery can omit the freeze (open)

**Found by** a model that reviewed the changed tests, in the simulation.

**How it shows.** The source replaces the entry after the recovery's by an empty one before it starts. The other four join its log, and sign at once. Lost request IDs can be signed again, and lost payments count against no cap.

**Cause.** Only the source writes the entries with the freeze and the dropped seals, and no other replica requires them.

**Test.** `sim.TestSourceOfARecoveryCannotOmitTheFreeze` is an expected failure.
