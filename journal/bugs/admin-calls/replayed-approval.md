# A replayed approval undid a later retraction

**Found by** models that tested the ledger and the history.

**How it showed.** An approver approved twice, the second time from a clock that was ahead, and then retracted. A copy of the second approval restored the approval, and the payment was signed.

**Cause.** Only a key's first approval was stored, and a retraction voided calls only up to that one's timestamp.

**Fix.** An open payment keeps each approver's greatest timestamp over all its decisions, also those without an effect, and a retraction voids approvals up to it (`ledger/decisionorder.go`). Keeping the latest approval instead of the first would have closed this case alone, but not a second retraction after two approvals from a fast clock, which got 409. The switch to entry version 3 derives the timestamps from the stored calls.

One case cannot be ordered by timestamps: an approval from a clock that is ahead, which no node has seen before a retraction from another clock, looks exactly like a new approval.

**Cost.** Entry version 3, and about 60 bytes for each approver of an open payment.

**Tests.** `ledger.TestRetractionVoidsEveryEarlierApproval`, `ledger.TestRetractionOfEntryVersion2StaysInForce`.
