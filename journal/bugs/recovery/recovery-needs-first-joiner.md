# A recovery depended on the first operator to join

**Found by** a model that tested the operator's tools.

**Symptom.** If the first operator to join went down, four others could not serve.

**Cause.** The source promoted each learner at once, so the shard rested in a configuration of two voters that needs both.

**Fix.** It promotes nobody until three other operators' learners have caught up and ask for it.

**Rejected.** One change from one voter to four: their quorums are disjoint, so it would need a new kind of joint configuration.

**Cost.** None. The small configurations still exist for a few round trips. An operator that stops just then must return, or the recovery is begun again without it.

**Tests.** `sim.TestRecoveryFinishesWithoutTheFirstJoiner`, `sim.TestRandomRecoveries`.
