# The header of the address column was not checked

**Found by** a model that tested the business tools' fixes.

**How it showed.** Rows under `Polygon address` or `Blocklist` were paid on Base. So were rows below the title `Blocked suppliers,,do not pay`, and one with `fraud` under `Label`.
Ten harmless causes in the error could also hide `do not pay`.

**Cause.** That header was searched only for a few English remarks, a title with a value in the selected column passed for a payee, and `Label` for the names.

**Fix.** Any header but a plain one for addresses is ambiguous, and so is `Label` beside names. A row without an address that starts with a remark is a title.
The error lists one cause of each kind first.

**Cost.** More tables need `accept_all`, such as one with `Ethereum address`.

**Tests.** `policyfile.TestQualifiedHeaderNeedsAcceptAll`, `TestWhereHidesNoSectionOrExclusion` and `TestHarmlessAmbiguitiesHideNoOtherKind`.
