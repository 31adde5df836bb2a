# `pay` and `mcp` used another network's blockhash

**Found by** a model that read the commands' code.

**How it showed.** With a profile's `--solana-rpc-url` on another network than the cluster's, a payment was signed and counted, used up its request ID, and could never execute.

**Cause.** A blockhash does not name its network, and only `settlement` and `withdraw` asked the server for its genesis hash.

**Fix.** Both commands ask before their first blockhash, and stop at the hash of another public network. Any other hash is taken for a local validator's.
The SDKs get blockhashes from their caller, and cannot check them.

**Cost.** One RPC call and one call to the cluster for each command.

**Test.** `cli.TestMCPAndSettlementOnTestnet`. The script `pay` uses a local validator's hash.
