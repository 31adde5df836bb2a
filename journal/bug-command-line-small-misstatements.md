# Four small misstatements of the command line

**Found by** the models that tested the manual, the clients, and roles and the platform.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `pay` and `mcp` used the profile's Solana server although `$CUVANE_SOLANA_RPC_URL` named another. | They read the profile directly. | The variable replaces the profile's server. Alone it still selects none, so that exporting it for `settlement` does not reroute payments. | `pay.txtar` |
| Several pending rotations were one line with a literal `\n`. | An exit error is escaped as one line. | Each is printed separately. | `cli.TestEachPendingRotationHasItsOwnLine` |
| `export` and `list` succeeded with `--until` before `--since`, and `--until 0001-01-01` selected everything. | No check; the zero time means no bound. | Both are errors. | `intervals.txtar` |
| The platform's commands named `$CUVANE_KEY` in their help, and ignored it. | They shared the flag's text. | The help was wrong: the variable holds a business's key, which would replace the platform's. | None |
