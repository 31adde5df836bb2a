# A recovery stalled with two nodes for each operator

**Found by** a model that tested the operator's tools. The random test found the second cause.

**Symptom.** With an archived log, shards stayed down if an operator's empty node started before the one with the data.

**Causes.** The empty node took the operator's only learner slot, and waited for a checkpoint that needs four voters. And a new voter was not
admitted while its sibling held any replica, even that empty one.

**Fix.** Any learner displaces one that is behind the leader's log. A sibling that has not reached the recovery entry does not delay an admission.

**Cost.** The empty node still takes the shard over later, by a needless checkpoint.

**Tests.** `sim.TestRecoveryFinishesIfEmptySiblingsStartFirst`, `sim.TestRandomRecoveries`.
