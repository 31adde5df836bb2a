# The SDKs signed the blockhash of a stalled server

**Found by** a model that tested the clients.

**How it showed.** With a Solana server 750 slots behind, both SDKs had payments signed and counted that could never execute.

**Cause.** The [check of `getHealth`](../relay/relay-stalled-server.md) was only in the relay and the command line.

**Fix.** Every builder that reads a blockhash from a server, also for x402 and MPP, fails first if that answers `getHealth` with error -32005. Any other answer passes, because some providers lack the method.

**Regression.** A model that tested this fix found that the retry of a signed payment failed with that error. Both SDKs now read the stored payment first, as they do if the payee has lost its account.
Another found the same in `cuvane pay`, which exited with 1. The command now marks its error with `client.ErrServerIsBehind` (`cli.TestUnhealthyServerLetsARetryReadItsStoredPayment`).

**Cost.** One more RPC call for each build.

**Tests.** `client.TestBuilderRejectsAnUnusableServer`, `client.TestRetryReturnsTheSignedPaymentDespiteAnUnhealthyServer` and `purchase-errors.test.ts`.
