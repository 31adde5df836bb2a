# The SDKs said "was not submitted" of a stored payment

**Found by** models that tested signing and outages.

**How it showed.** Fixed bytes whose authorization ended while signing got that message, although the payment was `approved` and reserved its
amount. A withdrawal that was refused as `expired` during an outage got it too, with the advice to correct the bytes.

**Cause.** The dry run that precedes a repeated submission was reported like the first. A withdrawal's dry run also repeats a stored refusal.

**Fix.** The message says that the cluster would refuse the bytes, and that an earlier submission may reserve the amount. After a failed dry
run, a withdrawal returns its stored payment, if it has one.

**Cost.** One more read for a withdrawal's invalid bytes.

**Tests.** `client.TestInvalidTransactionLeavesApprovalUnused`, `client.TestWithdrawalReportsItsStoredVerdictInsteadOfInvalidBytes`, and
TypeScript's `withdrawal.test.ts`.
