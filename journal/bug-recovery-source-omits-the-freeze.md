# A dishonest source of a recovery could omit the freeze

**Found by** a model that reviewed the changed tests, in the simulation.

**How it showed.** The source replaced the entry after the recovery's by an empty one before it started. The other four joined its log, and signed at once. So lost request IDs could be signed again, and lost payments counted against no cap.

**Cause.** Only the source writes the entries with the freeze and the dropped seals, and no other replica required them.

**Fix.** A plan states the number of those entries, and each node reads it from its applied approval. A replica stops, before it flushes, unless the freeze and the approved commands take effect in them. No verdict changes.

**What remains.** A node without that approval at its start checks nothing, so the source and two such operators can still sign. The same holds for an earlier release's approval.
Any command that three operators have signed for that index passes, so a source could substitute that of an abandoned plan, with the freeze but with fewer dropped seals.

**Cost.** One field in a plan. Such a source stops the shard until another recovery.

**Tests.** `sim.TestSourceOfARecoveryCannotOmitTheFreeze`, for the first entry. No test omits a later one. Every simulated recovery runs with the check.
