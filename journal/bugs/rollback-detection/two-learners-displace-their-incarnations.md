# Two restarted learners of one operator never become its voter

**Found by** a model that ran 2,000 seeds of `replica.TestRandomFaultsKeepCommittedEntriesInSlowEnvironments`, of which one did not converge.

**How it showed.** An operator had lost its voter, and two of its nodes had restarted as learners. The one that the leader had admitted never caught up, so the shard kept four voters.

**Cause.** A peer stores two incarnations for each operator, and both learners got the same element. The second poll always replaced the first before the sync, and with it the deferred report.

**Fix.** A learner's poll replaces no incarnation whose report is still deferred. That report follows the sync, and the other learner's next poll is then stored.

**Test.** `replica.TestTwoRestartedLearnersOfOneOperatorBothGetReports`.
