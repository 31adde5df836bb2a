# A lagging SOL balance let the same rent pass two preflights

**Found by** a model that tested the clients.

**How it showed.** A wallet had the rent of one token account, and two payments in a row each created a payee's account. With `getBalance` 3 s behind, $20 was signed and counted, and $10 was paid.

**Cause.** The preflight compared only the USDC balance's slot with the wallet's included payments. The SOL balance is another call, which can reach another backend.

**Fix.** The SOL balance comes with its slot, and the lower of the two slots counts.

The finder's script still failed after that. The SDK's LiteSVM chain executes a transaction in a slot that it has already reported, so one slot had two balances, which a confirmed slot of Solana cannot have. With only completed slots reported, the script fails before the fix and passes after it.

**Cost.** Such a preflight can get `overloaded` until the backend has caught up.

**Test.** `relay.TestBalanceOfALaggingBackendPassesNoRentTwice`.
