# A request that was rejected as expired took effect later

**Found by** a model that tested the ledger's fixes.

**How it showed.** A copy of a payment that had got 400 for an authorization that expired in transit arrived during a freeze, and was recorded as `wallet_frozen`.

**Cause.** The expiry was checked only if it was the first rule that failed. No release had this bug.

**Fix.** It is checked before any refusal. The exception is a recovery's freeze, in which a lost request ID must be recorded whatever its bytes.

**Cost.** One more check of the transaction for each refusal.

**Tests.** `ledger.TestBytesThatExpireInTransitKeepANewRequestID`.
