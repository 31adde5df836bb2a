# A rejected removal lifted a denial on another shard

**Found by** a model that tested the fixes of the clients and connectors.

**How it showed.** One shard had an owner and its USDC account, and another only the account. `deny-payees remove` of the account said that nothing was removed, but the second shard had removed it.

**Cause.** Each shard checked its list while the others already sent their changes.

**Fix.** Both SDKs first check every shard that answers within 2 s. A shard that answers only later can still reject the removal, which is then an unknown outcome, so the message no longer says that nothing was removed.

**Cost.** A removal of a Solana address reads each shard's summary twice, and starts 2 s later while a shard is down.

**Test.** `cli.TestDenialCommandsStateTheirEffect` and `denial-removal-check.test.ts`.
