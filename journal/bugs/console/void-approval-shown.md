# A payment read as approved after its approval had become void

**Found by** a model that tested the console.

**How it showed.** After its approver was removed or its tier raised, a payment stayed `approved` with "1 of 1 approvals", and the console offered
other approvers only Reject. The agent's next request then made it pending again.

**Cause.** Reads returned the stored count, which only a decision or a `PUT` updates.

**Fix.** Reads and lists count a waiting payment's approvals under the current policies. The console cannot, because an approver may not read them.
Recounting when a policy changes would have missed the payments that are already stored.

**Cost.** A list loads the policy of each wallet with a waiting payment. The state is unchanged, so no event marks the return to
`pending_approval` before the agent's request, or an approval in between.

**Tests.** `ledger.TestReadsCountOnlyCurrentApprovals` and `web/test/accuracy.test.js`.
