# A waiting `verify` or `backup` took the store of a killed node

A model that tested the operator's tools found it by reading.

**How it showed.** The command opened the store 200 ms after the node's end, and the node could not start until the verification had finished.

**Cause.** It tried the offline path at every poll.

**Fix.** Once it has seen the store locked, it opens it only after 30 s without a holder.

**Cost.** A command whose node stays down, or that waits for another command, takes 30 s longer.

**Test.** `node.TestWaitingCommandLeavesTheStoreToARestartingNode`.
