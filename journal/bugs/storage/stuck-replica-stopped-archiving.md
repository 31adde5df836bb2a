# One stuck replica stopped archiving on low disks

**Found by** a model that tested the operator tools.

**How it showed.** With all disks low and one connected node's syncs hanging, the other four archived 18 of 4,807 entries.

**Cause.** The rule for a low disk needed only four operators, but still took the lowest index of all responsive replicas.

**Fix.** It takes the fourth highest index of the operators' caught-up replicas.

**Cost.** On a low disk, a replica that lags by more than `log_retention` needs a checkpoint.

**Test.** `sim.TestStuckReplicaHoldsBackArchivingOnlyWhileTheDiskHasRoom`.
