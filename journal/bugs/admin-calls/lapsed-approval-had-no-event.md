# No event told approvers that an approved payment waited for them again

**Found by** a model that tested the clients and connectors.

**How it showed.** An approver was removed, or a tier raised, before the agent returned. Reads said `pending_approval`, but no webhook came, and the payment expired.

**Cause.** Only reads derived that status. The event came with the next decision or `PUT`, and an agent that waits by reading sends neither.

**Fix.** From entry version 5 an edit returns such payments to `pending_approval`, with an event. A first attempt gave 409 to an agent that then sent the fresh bytes of step 3, so such a payment takes one more `PUT` as if it were approved.

The first fix recounted only after edits of certain keys. Another model that tested the clients found that it missed a payee that leaves a shared list. Now every change of a policy recounts.

**Cost.** A change scans the shard's open payments if its target has a waiting one.

**Tests.** `ledger.TestEditThatEndsAnApprovalWritesAnEvent` and `ledger.TestEditOfASharedListThatEndsAnApprovalWritesAnEvent`.
