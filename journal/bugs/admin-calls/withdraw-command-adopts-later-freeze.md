# `withdraw --yes` adopted a freeze that was sent during an outage

**Found by** a model that tested the clients.

**How it showed.** Three nodes were down. `cuvane withdraw --yes` started, and `cuvane freeze` 4 s later. After the outage, the withdrawal was signed behind the freeze in 6 of 14 rounds.

**Cause.** The command read `freeze_count` with its whole timeout, and passing that count switched off [the SDK's bound of 2 s](vote-in-transit-outlived-freeze.md). `change sign` did the same.

**Fix.** The 2 s count from the command's start. After a later read of a count above zero, `--yes` votes without the count, as the SDKs do. Without `--yes`, the prompt follows a warning, and the count still protects against a freeze during the prompt.

**Rejected.** An error after each late read, which would keep an admin with a slow link from ever withdrawing from a frozen wallet.

**Cost.** For 5 minutes after a freeze, `--yes` over a slow link exits with 6.

**Test.** `cli.TestWithdrawalAdoptsNoFreezeFromALateRead`.
