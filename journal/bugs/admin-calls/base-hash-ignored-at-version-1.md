# `policy apply` ignored `base_hash` at version 1

**Found by** a model that tested the clients.

**How it showed.** The shown file of a wallet with a $100,000 cap replaced the policy of one with a $600 cap.

**Cause.** Version 1 has no earlier edit to undo, and that exception preceded the comparison of hashes.

**Fix.** The hashes are compared first. `wallet create --file` still ignores the comment.

**Cost.** Applying another wallet's file on purpose needs `--base-version`, as at later versions.

**Test.** `cli.TestScripts/stale-policy`.
