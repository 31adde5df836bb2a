# A large unfreeze waited for its own penalty

**Found by** a model that tested the [fix of delayed unfreezes](delayed-unfreeze.md), which caused it.

**How it showed.** After a repeated freeze, unfreezing a business with 50,000 addresses took 15.6 s instead of 0.7 s.

**Cause.** The edit that only fetched the `freeze_id` was replicated, and delayed the business's next large body like any other.

**Fix.** That edit is [no longer replicated](lost-conflict-fails-unfreeze.md), and its penalty ends at most 0.5 s after its answer. Without any penalty, an admin could keep the leader parsing.
A conflict that only `Apply` finds was replicated, and keeps the full penalty (`ledger.TestFreezeConflictInApplyIsMarkedAsLate`).

**Cost.** Such an unfreeze still uploads its body twice, and waits for up to 0.5 s.

**Test.** `server.TestLargeUnfreezeDoesNotWaitForThePenaltyOfItsConflict`.

`server.TestOnlyALateFreezeConflictKeepsItsPenalty` covers a conflict whose body was replicated.
