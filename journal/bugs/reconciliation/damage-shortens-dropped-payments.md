# Damage silently shortened the list of dropped payments

**Found by** a model that tested the [repair of damaged logs](../recovery/recovery-source-with-damaged-log.md). It suspected this from the code.

**Symptom.** `apply` gave no sign that a fork's list may lack signed payments.

**Cause.** The list covers only the entries that a repair has kept.

**Fix.** The plan records that a log is incomplete. Each `apply` then says that the lists may be short, and to compare with the chain from `lost_since` on.

**Limits.** The list cannot be completed, because each verdict after a lost entry depends on it.

**Test.** `recovery.TestApplyNamesShardsWhoseDroppedPaymentsMayBeUnlisted`.
