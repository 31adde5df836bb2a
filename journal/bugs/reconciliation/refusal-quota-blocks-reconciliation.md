# The refusal quota blocked a reconciliation

**Found by** a model that tested the ledger's fixes.

**How it showed.** In a wallet with 100,000 refusals that day, a lost request ID got 429 when it was sent again, and a second signature after the unfreeze.

**Cause.** An unknown outcome counted as a refusal.

**Fix.** It needs and uses no refusal quota.

**Cost.** Until the unfreeze, only admission bounds those records.

**Tests.** `ledger.TestRefusalQuotaDoesNotStopAReconciliation`.
