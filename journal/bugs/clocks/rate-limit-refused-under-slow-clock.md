# A rate limit refused for good while log time lagged

**Found by** a model that read the manual's limits and the journal.

**How it showed.** Three operators started, one with a slow clock. Log time stood still, so `payments_per_minute` refused a payment minutes after the last one.

**Cause.** The window of the rate limit slides with log time.

**Fix.** From entry version 5 the refusal is final only if the window is also full at the request's timestamp, less 1 s. Otherwise the payment gets 429 `quota_exceeded`, and keeps its request ID and its approvals.

**Rejected.** Sliding the window with the client's timestamp, or with the leader's stamps while log time stands still, would let either of them exceed the limit.

**Cost.** A client with a fast clock gets 429 for a payment that would be refused. Each such answer counts toward the wallet's daily refusals.

**Test.** `ledger.TestRateLimitRefusesNothingForGoodWhileLogTimeLags`.

**Still open.** While log time lags, an allowed payment gets 429 until the window slides. No rule of the ledger can avoid that: a slow cluster with a correct client writes the same entries as a correct cluster with an agent that sets its timestamps ahead, and in the second case the payment exceeds the limit. `ledger.TestRateLimitFollowsThePaymentsTimestampWhileLogTimeLags` is an expected failure.
