# `agent revoke` missed new wallets

**Found by** a model that tested the admin's command line.

**How it showed.** During a bulk creation the command exited with 8, "no wallet has the key". A second later the key paid from 1,000
wallets. A pending creation also kept the key, unmentioned.

**Cause.** The command searched the list of wallets, which omits those whose keys are being generated. It searched once, and never read the
pending changes.

**Fix.** The list takes `include=generating`. The command reads the pending changes, then the wallets, and repeats both after each rotation
until it finds no wallet. If a pending change has the key, it names the change and exits with 6.

**Cost.** The command reads the lists twice. A pending creation stays valid for its 7 days: a rotation names wallets, so the ledger cannot
tell whether the key is meant to go everywhere.

**Tests.** `cli.TestRevocationCoversNewWallets`, the script `revoke` of `cli.TestScripts`,
`server.TestListIncludesWalletsInKeyGenerationOnRequest` and `ledger.TestAgentIsRemovedFromAWalletInKeyGeneration`.
