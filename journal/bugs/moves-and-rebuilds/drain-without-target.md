# `drain` waited without end if every sibling was drained

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** The command printed `Replicas left: 4` and nothing more.

**Cause.** It required a running sibling, but not one that takes replicas.

**Fix.** A node's status says which peers are draining, and the command refuses before it writes the marker. It first waits 3 s, because a sibling's `drain --cancel` takes a moment to arrive.
If the last such sibling goes away later, the command says so and keeps waiting, because that may be a restart.

**Cost.** `peers` in the status has the optional field `draining`.

**Tests.** `e2e.TestAddAndDrainNodeUnderLoad`, and `e2e.TestDrainStartsRightAfterTheSiblingsDrainIsCanceled` for the wait.
