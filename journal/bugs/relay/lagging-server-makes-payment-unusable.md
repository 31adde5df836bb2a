# A lagging server made a valid Solana payment unusable

**Found by** a model that tested purchases, by reading.

**How it showed.** After a seller's rejection, TypeScript said "do not retry" if the server did not know the blockhash yet.

**Cause.** `isBlockhashValid` is false for a blockhash that is too new, too.

**Fix.** The answer counts only if the server's block is not older than the signature. A server that gives no time for that block is still believed.

**Cost.** One more call after a rejection.

**Test.** `purchase-retries.test.ts`.
