# A removed agent was told to retry for ever

**Found by** a model that tested the clients.

**How it showed.** After a rotation, each resume with the old key ended as "outcome unknown, retry".

**Cause.** Fresh bytes get 409, and the read that follows gets 403.

**Fix.** A 403 for a payment that may exist is an unknown outcome of its own kind, `ErrAccessRevoked` in Go and `isAccessRevoked` in
TypeScript. Its message, the command line and MCP ask for a current key and the same request ID, not for a retry.

**Failed attempt.** The first fix returned `forbidden`. Programs read that as "not paid", although the payment was signed.

**Rejected.** Letting the old key read its payments: the thief of a revoked key could then fetch signed transactions that were never submitted.
Sending the stored bytes with the 409, for the SDK to repeat: one dishonest node could then choose the bytes of a new payment, and get it refused for good.

**Cost.** The old key gets the result only with the exact bytes.

**Tests.** `client.TestRevokedAgentRetriesDespiteDryRun`, `TestRemovedAgentIsNotToldToRepeat*`, the script `bulk.txtar`, and TypeScript's `retry.test.ts`.
