# `unfreeze` lifted a freeze that was repeated after the command began

**Found by** a model that tested the [fix of delayed unfreezes](delayed-unfreeze.md).

**How it showed.** While the reads of `cuvane unfreeze --yes` were delayed, another admin froze the wallet again. The command lifted that freeze. `change sign` and an open prompt had the same flaw.

**Cause.** The SDK compared the freeze's age with the duration of its own call, which began after the reads and the prompt.

**Fix.** A caller can name an earlier start: `client.WithEditStart` in Go, and `startedAt` in TypeScript. Every command passes its own start.
After an unknown outcome the commands advised a repetition, which has a later start. They now warn of that if the target is frozen.

**Cost.** One option in each SDK. A command that begins within one commit's latency after a repeated freeze exits with 6, and must be repeated.

**Tests.** `cli.TestUnknownOutcomeOfAnUnfreezeWarnsAgainstARepetition`, `cli.TestCommandDoesNotLiftAFreezeThatIsRepeatedAfterItsStart`, and TypeScript's "an unfreeze does not lift a freeze that was repeated after startedAt".
