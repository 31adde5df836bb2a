# `recover apply` named files that `business reconcile` rejects

A model that tested the operator's tools noticed it.

**How it showed.** `apply` named an empty `dropped-payments` file, and named the files of earlier recoveries again.

**Cause.** It wrote a file for each dropped replica, and listed all files with that prefix.

**Fix.** It writes no empty file, and lists only those of the approval's plans. That costs nothing.

**Test.** `recovery.TestOnlyUsableListsOfDroppedPaymentsAreNamed`.
