# A multisig account was rejected as a Solana payee

**Found by** a model that tested the fixes of the clients and connectors.

**How it showed.** x402 and `fetch_paid` called a seller's SPL Token multisig a token account, and paid nothing.

**Cause.** The check took every large account of a token program for a token account, and in Go every account of one.

**Fix.** An account of the Token program with exactly 355 bytes is a valid payee. A multisig of Token-2022 stays rejected, because the payments use the Token program.

**Cost.** Go reads up to 356 bytes of the payee's account.

**Test.** `client.TestBuilderPaysAMultisigAccount`, `chainrpc.TestTokenAccountIsNoPayee` and `payee-check.test.ts`.
