# With all stores down, a lagging operator's heads stopped the others

**Found by** a model that tested history segments, as the limit of [renewing certificates](old-certificate-needs-the-store.md).

**How it showed.** An operator lagged by over 8,000 entries and could not catch up. A restarted replica had to compare its old heads, could not load their hashes, and released nothing.

**Cause.** Replicas kept the log for a lagging operator, but evicted its hashes.

**Fix.** A replica evicts no hashes after the lowest index that another operator has reported, unless it has archived those entries. A peer that lacks a segment lifts that, so that a rebuild can finish.

**Cost.** 32 bytes of state for each entry while an operator is down, which a checkpoint also hashes.

**What remains.** After a rebuild or archiving during that operator's outage, the hashes are only in the stores. `fork.TestLaggingOperatorsCertificateStopsNoReplicaWithoutHashes` is an expected failure for that.

**Test.** `sim.TestLaggingOperatorsHeadsNeedNoStore`.
