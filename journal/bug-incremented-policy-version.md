# A policy file with an incremented version overwrote another edit

**Found in** the project's own records, as a documented gap.

**Cause.** `version` was the only evidence of a file's base, and an incremented one matches after exactly one other edit.

**Fix.** `policy show` writes the policy's hash in a comment, and `apply` compares it.

**Still open.** A file without the comment, such as JSON. The admin who reads version 2 can write any content, so also the very bytes of a
stale file whose version was incremented to 2. Every rule on content that stops the second therefore stops the first, and
[one attempt did](bug-fresh-json-policy-refused.md). A key for the hash would break programs that send the output of `--json` to the API.
Requiring `--base-version` would stop every script that edits the JSON. A script cannot have this bug, since it would fail without the other edit.

**Cost.** A second edit of one shown file needs `--base-version` or a new `policy show`.

**Tests.** `cli.TestScripts/stale-policy`. `cli.TestIncrementedFileWithoutABaseHashIsStale` is expected to fail.
