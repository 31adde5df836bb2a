# No event told approvers that an approved payment waited for them again

**Found by** a model that tested the clients and connectors.

**How it showed.** An approver was removed, or a tier raised, before the agent returned. Reads said `pending_approval`, but no webhook came, and the payment expired.

**Cause.** Only reads derived that status. The event came with the next decision or `PUT`, and an agent that waits by reading sends neither.

**Fix.** From entry version 5 an edit of the approvers, the people, the tiers or a wallet with `unlisted_payees` returns such payments to `pending_approval`, with an event. A first attempt gave 409 to an agent that then sent the fresh bytes of step 3, so such a payment takes one more `PUT` as if it were approved.

**Cost.** Such an edit scans the shard's open payments if its target has a waiting one. A payment that needs approvers because its payee left a business's list still gets its event only at the next `PUT`.

**Test.** `ledger.TestEditThatEndsAnApprovalWritesAnEvent`.
