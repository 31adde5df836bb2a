# A repeated `recover apply` skipped a node that had run in between

**Found by** a model that tested the operator's tools.

**Symptom.** A node's `apply` was killed, and the node was started beside the recovered shard. The repeated `apply` said "unchanged". A dropped replica then never listed its 20 signed payments, and a survivor never joined.

**Cause.** `apply` took a term of at least the plan's for proof that it had run. A running replica adopts that term from the source.

**Fix.** While the log has no entry of the plan's term, the plan is also pending if the replica is still a voter of its old membership, or holds a head that the plan drops.

**Cost.** A fork's plan holds the dropped heads.

**Tests.** `sim.TestApplyRejoinsASurvivorThatWasStartedTooEarly`, `sim.TestApplyListsThePaymentsOfADroppedReplicaThatWasStartedTooEarly`.
