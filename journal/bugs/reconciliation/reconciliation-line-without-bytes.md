# A line without its transaction left those bytes open

**Found by** a model that collected the known limits.

**How it showed.** Another request ID could have the lost bytes signed and counted. A line of an earlier release's `dropped-payments` file could count a sealed payment twice.

**Cause.** `transaction` was optional, and nothing told the admins what its absence allows.

**Fix.** `business reconcile` rejects such a line unless `--allow-missing-transactions` is given. [So does the API now](api-accepts-line-without-bytes.md).

**Cost.** Scripts that send such lines need the flag.

**Tests.** The command line's script `reconcile.txtar`.
