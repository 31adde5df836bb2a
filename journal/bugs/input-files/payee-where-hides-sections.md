# `where` hid the title of a blocked section

**Found by** a model that tested the clients. With `Chain=base`, the rows below `Blocked suppliers - do not pay` were allowed. So were those
of a second table, and an address that an excluded row repeated with a remark.

**Cause.** An unselected row without a valid address was skipped before any check.

**Fix.** Such a row is an error if it quotes a selected address, or precedes a selected row and has the form of a title or header.
A value that misses a condition only in punctuation, such as `active.`, is an error too; it used to drop the row.

**Cost.** An excluded payee without an address stops the command if it follows a blank row or has no value in the selected columns.

**Test.** `policyfile.TestWhereHidesNoSectionOrExclusion`.
