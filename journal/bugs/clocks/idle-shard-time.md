# Quotas and withdrawals outlived their end in an idle shard

**Found by** a model that tested time.

**How it showed.** An admin who was told to try again after 00:00 UTC got the same 429 until 00:05. The check of a withdrawal said `allowed` two minutes after its authorization had ended.

**Cause.** The leader answered such calls without a log entry, from log time or the request's timestamp less five minutes. Log time stands still without entries.

**Fix.** `Precheck` and the withdrawal check use the cluster's time.

**Cost.** None.

**Tests.** `ledger.TestRefusalQuotaNamesItsEndAndEndsInAnIdleShard`, `ledger.TestWithdrawalAuthorizationEndsInAnIdleShard`.
