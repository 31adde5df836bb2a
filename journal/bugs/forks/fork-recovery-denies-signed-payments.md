# A fork recovery denied signed payments and listed none

**Found by** a model that tested the operator's tools.

**Symptom.** Operators 3 to 5 signed 20 payments and were taken as lost. After the recovery, machine 5 returned. `approve` said that no dropped side can have signed a payment,
the only record was set aside without a list or a freeze, and all 20 were signed again.

**Cause.** The plan took each operator's present replica as all that the operator had ever applied. A rebuilt one knows nothing of its predecessor.

**Fix.** A report clears an operator only if it is of the replica that the dropped log counts as that operator's voter. A report also names the entry of its latest recorded
signature, and dropping that always counts as a loss. Two more gaps of this kind are closed. Entries of version 1 have no stored hash and opened without a certificate, so such a log agreed with
every other; it now reports its last hash and counts as certified. And the hash covers no terms or membership changes, so heads now carry their term.

**Rejected.** Always writing the list: it tells businesses to treat seals as paid that provably never opened.

**Cost.** A fork during which replicas moved or were rebuilt may freeze businesses that lost nothing. Reports have more fields.

**Tests.** `sim.TestReplicaFromBeforeARecoveryHaltsAndListsItsPayments`, `recovery.TestForkPlanDistrustsOperatorsThatLostData`, `recovery.TestComparedHeadsShowAFork`.
