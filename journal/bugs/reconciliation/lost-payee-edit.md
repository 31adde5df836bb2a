# A lost payment counted on the wrong side of `unlisted_payees`

A model that tested the operator's tools found it.

**How it showed.** A recovery loses the removal of a payee, and a later payment of $50 to it. The admins list the payment and then repeat the edit. The agent then paid another $50 under an unlisted cap of $50.
A line without `agent` likewise escaped `agent_limits` that were added again after the list.

**Cause.** A lost charge took its scope from the policy in force at the list.

**No order of steps is right.** "Add the payee, then pay it" and "pay it as unlisted, then add it" leave the same list and the same edit, and only the second used the cap. On real nodes, the second exceeded the cap when the edit preceded the list. So the default must count both, and only the line can say otherwise.

**Fix.** `rule.LostPolicyEdits`:

- From a recovery on, an edit stores the log index at which each payee or list was added. A charge counts as unlisted unless one listing of its payee has lasted since the recovery.
- The other charges are provisional until midnight, and each read of the unlisted budget tests their payees again. An edit of a shared list therefore visits no wallet.
- A line's `unlisted_payee` overrides both.
- Until the unfreeze, a wallet with a lost payment of no agent cannot gain `agent_limits`. In the other order that line was already rejected.

Counting every lost payment as unlisted would be simpler, but would use up that cap after each recovery.

**Cost.** A new key of a line, two stored prefixes and two field tags. Without that key, a payment counts until midnight if its payee was added or moved between lists, or follows 256 others of its wallet.
After a recovery, a payment to an unlisted payee reads one more key, and on the day of the list up to two more for each provisional payee.

**Tests.** `ledger.TestLostPaymentCountsAsUnlistedInEitherOrder`, `TestRepeatedRemovalOfAPayeeUsesTheUnlistedCaps` and `TestAgentLimitsWaitForTheAgentsOfLostPayments`.

**Still open.** The default of a line without that key can refuse an allowed payment. "Add the payee, then pay" and "pay, then add" give the same list and edit, so no default is right for both. `ledger.TestLostPaymentToAPayeeOfALostEditUsesNoUnlistedCap` is an expected failure.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
