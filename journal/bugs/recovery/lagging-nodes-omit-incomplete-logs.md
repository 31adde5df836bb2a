# `approve` did not name all nodes that need a copy

**Found by** a model that tested the [repair of damaged logs](recovery-source-with-damaged-log.md). It suspected this from the code.

**Symptom.** A node with a long incomplete log was not named, although `apply` sets that log aside.

**Cause.** Reports did not say that a log is incomplete.

**Fix.** They do. Such a node is named, and its head is not listed as that of a valid copy.

**Test.** `recovery.TestNodeWithAnIncompleteLogNeedsACopy`.
