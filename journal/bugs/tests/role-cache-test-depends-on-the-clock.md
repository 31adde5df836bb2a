# The test of the role cache failed by chance

**Found by** a run with the race detector on loaded cores.

**Symptom.** `TestWaitingPaymentIsVerifiedOnceAndItsRoleIsCached` reported 5 reads of the role for 8 payments, with a limit of 4.

**Cause.** The count included three reads that pace the fixture's admin changes. A cached role expires every 10 s, at a random
offset. If that happened during the payments, the second, correct read exceeded the limit. The server was not at fault.

**Fix.** The test sets the cluster's time and counts from the end of the setup. It expects exactly one read in each of two lifetimes.
