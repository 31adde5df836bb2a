# A payee table's `Network` column was ignored

**Found by** a model that tested the admin's commands. A Base payment to the row marked `Polygon` was signed.

**Cause.** `chain` and `network` counted as headers of labels, and no label's value was read.

**Fix.** Each known column's values must have the form that its header implies: the address's own chain, a number or an email address.
That also covers an `x` under `No`. The error lists up to ten causes, because `accept_all` overrides them all.

**Cost.** A table with several networks needs `where`.

**Tests.** `policyfile.TestPayeesThatMightBeExcludedNeedASelection`, `TestAmbiguityErrorNamesEveryCause`.
