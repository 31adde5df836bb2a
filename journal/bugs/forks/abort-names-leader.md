# An objection to an earlier evaluation named the leader

**Found by** a model that read the ledger's fixes. The simulation reproduced it.

**How it showed.** Operator 5 objected, an edit had the payment evaluated again, and the refusal's `objector` was the leader.

**Cause.** The objection signed one evaluation's digest, so the leader had to abort the next evaluation in its own name.

**Fix.** An objection that replicas keep signs a digest of the request ID, the intent and the creation time. The ledger accepts it for every evaluation.

**Cost.** A rule of entry version 3, and a second signature for each denied round.

**Tests.** `sim.TestObjectionBindsALaterEvaluation`, `ledger.TestAbortWithTheObjectionDigestBindsEveryEvaluation`.
