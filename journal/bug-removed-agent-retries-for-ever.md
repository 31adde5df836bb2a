# A removed agent was told to retry for ever

**Found by** a model that tested the clients.

**How it showed.** After a rotation, each resume with the old key ended as "outcome unknown, retry".

**Cause.** Fresh bytes get 409, and the read that follows gets 403.

**Fix.** The SDKs return `forbidden`, and say that the payment exists, may be signed, and can be resumed with a current key. Letting the old
key read it was rejected: the thief of a revoked key could then fetch signed transactions that were never submitted.

**Cost.** The old key still gets the result only with the exact bytes.

**Tests.** `client.TestRevokedAgentRetriesDespiteDryRun`, and TypeScript's `retry.test.ts`.
