# The TypeScript SDK rejected a payee on the development chain

**Found by** a model that tested the fixes of the clients and connectors.

**How it showed.** After a first payment without `rpcUrl`, a builder with it threw `PayeeIsNoOwnerError` for 25 of 40 payees.

**Cause.** The development chain learns a token account's owner from a read of the owner's address. The SDK sent both reads at once.

**Fix.** The SDK reads the payee first, as Go does. The chain cannot answer null instead, because the relay reads a wallet's balance without reading its owner.

**Cost.** One more round trip to the RPC server for each check.

**Test.** `payee-check.test.ts`.
