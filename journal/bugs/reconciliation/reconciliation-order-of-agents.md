# The manual's reconciliation could not mark a missing agent's payment

**Found by** a model that tested the reconciliation's fixes.

**How it showed.** The addition of an agent was lost with its payment. Sending the payment again got 403, the next step restored the agent, and after the unfreeze its retry got a second signature.

**Cause.** The manual restored the policies only after the lost payments were sent again, and never checked the result.

**Fix.** It now adds or renews agents first, and checks before the unfreeze that each marked request ID reads `failed`. The ledger is unchanged: a key without a role must not use up request IDs or caps.

**Cost.** None.

**Test.** None fails without the fix, because only the manual changed. `ledger.TestAgentThatIsRestoredDuringTheFreezeMarksItsLostPayment` covers the behavior that the manual relies on. The new order passed on real processes.
