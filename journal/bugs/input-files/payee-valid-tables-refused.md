# Valid payee tables were refused

**Found by** a model that tested the business tools' fixes.

**How it showed.** `Payee,Ethereum address` was an error even with `accept_all`. Files with CR CR LF, and row numbers under `#`, were refused too.

**Cause.** Names under `Payee` counted as invalid addresses, and CR CR LF as two line ends.

**Fix.** Such a table is only ambiguous, CR CR LF is one line end, and `#` may head row numbers. A first attempt also let `accept_all` take
`Refund address` beside `TBD` under `Wallet`; an existing test caught that.

**Cost.** None. With `where`, `New vendor,,` above a selected row stays an error, because it has the form of a section's title.
An attempt to skip it also allowed the rows below `Gesperrt,,`, and was undone.

**Tests.** `policyfile.TestQualifiedHeaderNeedsAcceptAll` and `TestWhereAcceptsRegularTables`.
