# Retractions grew a payment's record without bound

**Found by** a model that tested the ledger.

**How it showed.** A business replaced its 100 approvers 22 times, and each retracted with a padded body of 16 KiB. Storing the payment then stalled the shard for 9 s, and above 64 MiB no replica could install a checkpoint.

**Cause.** The record kept the signed calls of every key that had ever retracted, because the order of decisions was derived from them. Encoding compared all pairs of bodies.

**Fix.** The order has its own small state, so the signed calls are only evidence for auditors, and the oldest are dropped beyond 64 KiB. Approval bodies, recent deciders and changes to `approved`, each of which repeats the record in an event, are bounded too (`ledger/decisionlimits.go`). A plain bound on all decisions was not built, because it would have refused a retraction. Equal bodies are found through a map.

**Cost.** Entry version 3. A final record may lack early retractions; the event of each change of status has the one that caused it.

**Tests.** `ledger.TestRetractionsDoNotGrowAPaymentsRecord`, `ledger.TestApprovalsOfAPaymentAreBounded`, `ledger.TestRecentDecidersAreBounded`.
