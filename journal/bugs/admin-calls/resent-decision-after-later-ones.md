# A resent approval looked rejected after later decisions

**Found by** a model that tested [an earlier fix](resent-request-looks-rejected.md) behind nginx.

**How it showed.** A key approved, retracted, approved and retracted. The proxy's copy of the first approval then got 409 without `executed`.

**Cause.** The leader searched the payment's record, which keeps only a key's latest retraction and retracted approval.

**Fix.** An open payment keeps 4 bytes of the signatures of up to 8 recent decisions of each key. Beyond that, and once the payment is final, a decision counts as
executed if its timestamp is old enough for it to have been displaced. Keeping every signature would let an approver grow the state without bound.

**Cost.** Up to 47 bytes for each recent decider of an open payment, in entry version 3. In those two cases, a delayed decision without effect gets `executed` too.

**Test.** `server.TestResentDecisionIsReportedAsExecutedAfterLaterOnes`.

**Two missed cases,** found by a model that tested this fix.

- Decisions from before the upgrade had no fingerprints. The switch to entry version 3 now counts them as displaced: `ledger.TestDisplacedDecisionOfEntryVersion2CountsAsExecuted`.
- Open: a final payment has no trace of a key whose retractions were trimmed. A fix must store each such key, which the trimming exists to prevent, or give `executed`
  to strangers. `ledger.TestTrimmedDecisionOfAFinalPaymentCountsAsExecuted` is expected to fail.

**Failed attempt.** A decision on a final payment counted as executed if it preceded any stored retraction. That test passed, but an approval by a key that never had
a role counted too, which is wrong and reveals the payment. It was left out. A filter of the dropped keys would change the payment's stored record, and was not built.

**Later.** `TestTrimmedDecisionOfAFinalPaymentCountsAsExecuted` is now an ordinary test. The [known issues](../../../docs/known-issues.md) list what is open.
