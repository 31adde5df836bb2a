# `audit verify` counted a superseded refusal twice

**Found by** a model that tested recoveries.

**How it showed.** After a recovery made a refusal `outcome_unknown`, the summary had the payment as both refused and failed, and its approvals twice.

**Cause.** The export holds both records. The verifier keeps no list of refused request IDs, so that its memory stays constant.

**Fix.** The superseding record stores the code of the refusal, and the verifier then moves the payment from one count to the other.

**Cost.** A few bytes in each such record, in entry version 3.

**Tests.** `audit.TestVerifyCountsASupersededRefusalOnlyAsFailed`, `ledger.TestLossOfUnknownStartSupersedesEveryRefusalOfVersion2Logs`.
