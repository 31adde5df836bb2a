# A payee that was commented out with `;` was allowed

**Found by** a model that tested the clients.

**How it showed.** A payee file's only address followed `;`, and a payment to it was signed.

**Cause.** The semicolon won as the delimiter, so the marker became an empty first cell. A row of a semicolon table had the same fault.

**Fix.** A selected payee in such a row stops the command, also with `accept_all`. No other comment marker is a delimiter.

**Cost.** A semicolon table with an empty first column, or a selected row with an empty first cell, must be corrected.

**Test.** `policyfile.TestLeadingSemicolonAllowsNoPayee`.
