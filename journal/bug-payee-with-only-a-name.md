# With `where`, a payee with only a name rejected the file

**Found by** a model that tested the business tools' fixes, with the row `New vendor,,` and `Status=active`.

**Cause.** The row has the form of [a section's title](bug-payee-where-hides-sections.md).

**Fix.** It is skipped if the selected rows state their own status: a condition tests a column other than a name or a chain. A preceding
blank row, a remark's punctuation or a listed word still make it an error.

**Cost.** `Gesperrt,,` has the same form, so rows below it that still say `active` are allowed, as in earlier releases.
[No rule separates the two](bug-payee-remarks-missed.md).

**Tests.** `policyfile.TestPayeeWithOnlyANameIsNoTitle`. `TestUnlistedTitleIsAnError` is expected to fail.
