# The SDKs signed an old call again, which undid a later one

**Found by** a model that tested the ledger's fixes.

**How it showed.** `approve --timeout 5m` retried through an outage, and approved after the approver had retracted; $500 was signed. `unfreeze` likewise lifted a later freeze. A delayed `reject` overrode a later approval.

**Cause.** Each call was signed again after a minute. The rejection was a side effect of [another fix](../admin-calls/delayed-decision.md): after its 409, the SDKs always signed a stop again.

**Fix.** Only reads and payments are signed again. A stop is repeated only if the later decision's timestamp is ahead of the local clock.

**Cost.** A decision or a change cannot outlast an outage of five minutes.

**Tests.** `client.TestOnlyReadsAndPaymentsAreSignedAgain`, `client.TestDelayedStopIsNotSignedAgain`, and their counterparts in the TypeScript SDK's `execution.test.ts` and `retry.test.ts`.
