# A missed deadline called a signed payment unsubmitted

**Found by** a model that tested [deadlines](paused-node-signs-abandoned-bytes.md) behind nginx.

**How it showed.** The proxy resent a signed payment or withdrawal after its `Cuvane-Deadline`. The 408 had `"unsubmitted":true`.

**Cause.** The leader set that field unconditionally.

**Fix.** It uses the same check as for a paced edit. It omits the field if it has recently admitted the signature, or if the ledger has a payment of that key with the request ID.
The read has a barrier, because a new leader could otherwise miss a copy that it has not applied yet.

**Cost.** 1 MiB on each node, and a signature check and a read for each missed deadline. When a slow clock's first call resumes a payment, a rejection becomes an unknown outcome.
The barrier adds a round trip to that 408, and to a paced change's 429.

**Tests.** `server.TestLaggingNewLeaderReportsNoResentPaymentAsUnsubmitted`, `server.TestResentTransactionIsNotReportedAsUnsubmittedAfterItsDeadline`, `server.TestLeaderChecksTheDeadlineOfAForwardedCall`.
