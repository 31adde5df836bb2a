# `status` counted a departed operator's node as a voter

**Found by** the project's own test of a replacement, after [the tools began to combine lists](tools-trust-one-list-of-nodes.md).

**How it showed.** Until the newcomer started, `status` showed the departed node in its slot, and did not ask for the newcomer.

**Cause.** An operator's own word counted while no other operator listed a node of its slot.

**Fix.** It never counts in the slot that the newest epoch has taken from its holder.

**Cost.** Until the next epoch, `status` omits a newcomer's node that no other operator lists, even when it runs on that node.

**Test.** `e2e.TestReplaceARunningOperatorUnderLoad` and `client.TestSurveyListsAReplacedSlotOnlyOnAnotherOperatorsWord`.
