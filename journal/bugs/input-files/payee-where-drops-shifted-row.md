# `where` dropped a row with an unquoted comma

**Found by** a model that tested the business tools' fixes.

**How it showed.** `Cloud, Inc.,0x…,active` was left out with exit code 0.

**Cause.** Its cells were in other columns, so it missed the condition.

**Fix.** An unselected row that holds an address and does not fit the header is an error.

**Cost.** None.

**Tests.** `policyfile.TestWhereHidesNoSectionOrExclusion`.
