# Another final number in `key_file` lifted all bans

A model that tested the operator's tools found it.

**How it showed.** With `key_file = "operator.key.2"` the node loaded the same keys as before, and had no ban. Stored approvals were lost in the same way.

**Cause.** The keyring ignores the final number, but the names of the ban file and the approvals included it.

**Fix.** Those files are read under every name that differs only in that number. No cost.

**Tests.** `node.TestBansOutlastAChangeOfTheKeyFilesNumber` and `config.TestKeyFileAliasesDifferOnlyInTheFinalNumber`.
