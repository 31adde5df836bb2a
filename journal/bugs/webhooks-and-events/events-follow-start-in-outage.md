# `events --follow` did not start during an outage

**Found by** a model that read the code.

**How it showed.** It exited with 9.

**Cause.** Only the stream had retries, and not the first connection.

**Fix.** With `--follow`, the command connects again every 2 s.

**Cost.** With a wrong URL it prints errors until it is interrupted.

**Tests.** `cli.TestEventsFollowStartsDuringAnOutage`.
