# A recovery stalled with a survivor that ended before the source's log

**Found by** a model that tested the operator's tools.

**Symptom.** Two survivors and two copies made "four operators hold the shard", but it stayed down, because the second survivor needed a checkpoint and a checkpoint needs four voters.

**Cause.** The tools never compared a survivor's end with the start of the source's log.

**Fix.** `apply --copy-from` replaces such a replica, and one that an earlier start created empty. `approve` names the lagging nodes, and `apply` without a copy asks for one instead of a start.

**Cost.** None. The copy is still required: fewer than three voters cannot sign a checkpoint.

**Test.** `sim.TestRecoveryReplacesLaggingAndEmptyReplicas`.
