# The manual said that a returned machine catches up

**Found by** a model that tested the operators' tools.

**How it showed.** A machine returns with entries that a recovery lost, and with the applied approval. Its replica halted, and the only documented remedy was another recovery.

**Cause.** That halt is [deliberate](data-from-before-a-recovery-unnoticed.md), because the data may be the only record of signed payments. The manual left it out.

**Fix.** The manual describes the halt, and how to rebuild only that node. The finder's script passes with that step.

**Rejected, by reading.** Rebuilding automatically, which would hide lost payments from businesses that have not listed them.

**Cost.** None.

**Test.** `sim.TestReplicaFromBeforeARecoveryHaltsAndListsItsPayments` shows the halt.
