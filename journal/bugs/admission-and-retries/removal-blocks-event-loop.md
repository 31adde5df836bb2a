# A removal blocked the TypeScript SDK's event loop

**Found by** a model that tested the fixes of the clients and connectors.

**How it showed.** Removing one USDC account from a list of 99,000 Solana addresses stopped all timers and calls of the process for 51 s.

**Cause.** `findSplitPair` derived the account of every entry synchronously.

**Fix.** It yields to the event loop before each address, and honors the call's signal.

**Cost.** The removal itself still takes about 0.5 ms for each Solana entry.

**Test.** `denial-removal-check.test.ts`.
