# A repeated `recover apply` did not name the dropped payments

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** If a fork's `apply` ended between setting a shard aside and its output, the next run exited with 0 and named no `dropped-payments` file. The businesses could reconcile without those payments.

**Cause.** The command named only the files that the same run had written.

**Fix.** It names every such file in `data_dir`, which also covers a recovery that is begun again with another plan.

**Cost.** It also names the files of past recoveries, until the operator moves them.

**Tests.** `e2e.TestRecoveryOfAForkThatSignedOnBothSides`.
