# A voter that could not be admitted counted toward a quorum

**Found by** a model that tested the recovery's fixes.

**How it showed.** All nodes stopped just after a recovery's promotions, and two operators had no data. `approve` answered that no recovery is needed,
and the shard stayed down.

**Cause.** A new voter releases nothing until three other operators have sent heads on its log. Only two existed, and reports did not show that state.

**Fix.** Reports have `needs_admission`. Such a voter counts only if three other voters do.

**Cost.** If the log is not archived, empty nodes might have replayed it and supplied the missing heads. `approve` offers a plan, with its freeze, in that case too.

**Test.** `recovery.TestUnadmittedVoterCountsOnlyWithThreeOthers`.
