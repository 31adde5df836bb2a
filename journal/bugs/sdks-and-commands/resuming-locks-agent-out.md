# Resuming waiting payments locked an agent out

**Found by** a model that tested the clients.

**How it showed.** After 1,000 calls for payments that waited for a person, each further one took 30 s and ended as unknown.

**Cause.** A resume sends fresh bytes and gets 409. The ledger remembered each such request against the key's quota of rejections, and then
answered 429.

**Fix.** An open payment stores the greatest timestamp of a `PUT` that it rejected for other bytes, which voids all earlier ones without a
quota. `pay --wait` and the Go example no longer send a second `PUT` before the approval.

**Cost.** Entry version 3. A resume still takes one log entry.

**Tests.** `ledger.TestResumingAWaitingPaymentUsesNoQuota`, `cli.TestPayExitCodeStatesItsEffect`.
