# `SubmitPayment` left a real conflict as an unknown outcome

**Found by** a benchmark through the Go SDK, in one call of 290,000, while a node was paused and then killed.

**How it showed.** The call ended with `ErrOutcomeUnknown` in under a second, although four nodes were up.

**Cause.** The workload sends a few requests that reuse an ID with another amount. One copy of such a request was at the paused node, and its hedge got
`request_id_conflict`. A 409 has no receipt, so it cannot deny the effect of the other copy. `Pay` resolves that by reading the payment, and `SubmitPayment` did not.

**Fix.** `SubmitPayment` reads the payment too, and returns the conflict if the ID belongs to another transfer. With the same intent and other bytes, the outcome stays unknown until a retry.

**Test.** `client.TestSubmitPaymentResolvesAConflictAfterALostAnswer`.
