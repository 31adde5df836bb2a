# A repeated recovery lost the dropped seals of an incomplete one

**Found by** a model that reviewed the [check of a recovery's entries](recovery-source-omits-the-freeze.md), in the simulation.

**How it showed.** A recovery's dropped seals take two entries, and its source is lost after it has replicated the first. After the next recovery, the request IDs of the second entry were unused, so they could be signed again unless the admins listed them.
The recovery that follows a source's omission lost them too, whatever their number.

**Cause.** A plan repeated its predecessor's seals only if the log had no entry at all after that recovery's.

**Fix.** It also repeats them while the source's replica knows fewer than three stable voters. A replica reaches the entries that add voters only after those with the seals, and the ledger skips a seal that it already has.

**Cost.** A plan can repeat seals that its log has.

**Tests.** `sim.TestRecoveryKeepsTheDroppedSealsOfAPartlyReplicatedOne` and `sim.TestSourceOfARecoveryCannotOmitDroppedSeals`.
