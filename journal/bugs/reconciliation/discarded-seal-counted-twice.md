# A discarded seal counted twice for its agent and its month

**Found by** the model that fixed [repeated rotations](../admin-calls/repeated-rotation-doubled-total.md), by reading.

**How it showed.** A recovery discarded a seal of $100, and the admins reconciled after midnight. With a `total_cap` or a `monthly_cap` of $150, a payment of $50 was refused.

**Cause.** The other log may have signed on the later day, so the reconciliation charged the amount again. The totals that had not restarted still had the seal's own charge.

**Fix.** The recovery stores the seal's payee, agent, scope and policy version. The reconciliation charges the current day, and refunds the first charge in each total that has both (rule `MovedSeals`). As on the seal's own day, no later line refunds it. If a line names another payee or agent, it describes another payment, and both count.

**Failed attempt.** Reading those values from the payment's event. The queue of unlisted payments reads no event, since that may be in a history segment.

**Cost.** About 70 bytes for each discarded seal until its reconciliation.

**Seals that an earlier release discarded** have none of those values, and counted twice in the month too, as a model that read the fix found. Every seal is in its wallet's month and rolling window, so those are now refunded. If a line names the seal, its event is loaded for that line and gives the rest.

**Still open.** Without a line, such a seal counts twice for its agent. Only its event says whether its agent's total has it, and a refund without that knowledge could make the total too low. The steps of a settlement run in whatever entry comes next, so no leader has checked that the event can be read, and waiting for a store there would stop the whole shard. `ledger.TestSealThatVersion4DiscardedCountsOnceForItsAgent` is an expected failure.

**Tests.** `ledger.TestDiscardedSealCountsOnceForItsAgent`, `ledger.TestListedSealThatVersion4DiscardedCountsOnceForItsAgent` and `ledger.TestDiscardedSealCountsOnceInItsMonth`.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
