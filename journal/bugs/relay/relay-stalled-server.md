# The relay had payments signed with the blockhash of a stalled server

**Found by** a model that tested outside services and formats.

**How it showed.** With a server 300 slots behind, five payments were signed, expired, and used up the daily cap.

**Cause.** The preflight checked neither the server's health nor the age of its latest block, on either chain.

**Fix.** It fails if `getHealth` says that the server is behind, or if the latest block is over 30 s old and the relay has seen no newer one arrive in the last 30 s. The age alone would also reject a wrong local clock, and a sequencer that catches up. The command line's blockhashes get the check of `getHealth`.

**Cost.** Two more RPC calls a second on Solana. A local chain that makes no empty blocks fails the preflight after 30 idle seconds.

**Tests.** `relay.TestPreflightFailsWithAServerThatIsBehind` and `relay.TestOldBlockPassesOnlyWhileTheChainAdvances`.
