# `ResumePayment` returned a withdrawal as the agent's payment

**Found by** a model that tested the clients' fixes.

**How it showed.** It also reported an unknown outcome for an unused request ID or another intent, where no repeat can succeed.

**Cause.** It assumed an earlier `StartPayment`, so it compared only the intent and wrapped every error.

**Fix.** It first reads the payment, and returns `not_found` or `request_id_conflict`. Within `Pay` and `cuvane pay --wait`, which have
started the payment, these remain an unknown outcome.

**Cost.** One more read.

**Tests.** `client.TestResumePaymentRejectsOtherRequestIDs`.
