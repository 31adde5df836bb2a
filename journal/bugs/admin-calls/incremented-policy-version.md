# A policy file with an incremented version overwrote another edit

**Found in** the project's own records, as a documented gap.

**Cause.** `version` was the only evidence of a file's base, and an incremented one matches after exactly one other edit.

**Fix.** `policy show` writes the policy's hash in a comment, and `apply` compares it. A key would have made the file differ from the API's
document. A file without the comment, such as JSON, is compared with the previous version: it is stale if it keeps nothing of the latest
edit, undoes part of it and changes something else.

**Still open.** Without the comment, a file that sets every value of the latest edit to a third one, or makes one of the same changes, has the
content of a current file. Requiring `--base-version` for all such files would stop every script that edits the JSON.

**Why no rule is exact.** The admin who reads version 2 can write any content, so also the very bytes of a stale file whose version was incremented to 2.
A key for the hash would break programs that send the output of `--json` to the API, and requiring `--base-version` would stop every script that edits the JSON.

**Cost.** A second edit of one shown file needs `--base-version` or a new `policy show`. A file without the comment costs a read of the history.

**Tests.** `cli.TestScripts/stale-policy`, `policyfile.TestContentShowsTheBaseOfAnEdit`.
`TestContentShowsTheBaseOfAnEditOfTheSameValue` is expected to fail.

**Later.** 580733ea removed `TestContentShowsTheBaseOfAnEditOfTheSameValue`. That commit fixed the bug: `policy apply` requires a base (`stale-policy.txtar`).
