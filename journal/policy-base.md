# A policy file declares its base

## Problem
For a file without `# base_hash`, `policy apply` guessed from the content whether the file predated the latest edit. The guess was wrong both ways: a stale file that
changed the same value overwrote the edit (an expected failure), and a fresh file that replaced the latest key was refused. `policy diff` had a check of its own, and omitted
the hint for files that `apply` refused.

## Options
| Option | Result |
| --- | --- |
| A better guess | [None is exact](bugs/admin-calls/incremented-policy-version.md): a current file can have the bytes of a stale one. |
| A `base_hash` key in JSON | Breaks programs that send the output of `--json` to the API. |
| Require the hash or `--base-version` | Chosen. It deletes about 85 lines and a read of the history. Scripts that edit JSON add one flag. |

A file that replaces version 1 needs neither, because no edit exists that it could undo. `diff` and `apply` share the check. The test is `cli.TestScripts/stale-policy`.

The command compared the file's hash with the same node's answer, so a node that falsified both reads got a raised cap signed, without a line in the diff. `policy apply`, `unfreeze` and `change sign` now sign the hash of the policy that they read.
