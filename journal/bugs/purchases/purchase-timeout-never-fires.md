# A timeout signal of `fetchPurchase` never fired

**Found by** a model that tested the clients.

**How it showed.** With `AbortSignal.timeout` and a seller that stalled in its body, `response.text()` waited for ever after a garbage
collection.

**Cause.** `AbortSignal.any` refers to its sources weakly, and nothing else kept the timeout signal once `fetchPurchase` had returned.

**Fix.** A `WeakMap` keeps the signals for as long as the response's body is reachable.

**Cost.** None.

**Tests.** TypeScript's `purchase-errors.test.ts`.
