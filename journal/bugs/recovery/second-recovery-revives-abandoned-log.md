# A second recovery revived the log that the first had abandoned

**Found by** a model that tested the operators' tools, with a fuzzer of the cluster's lifecycle.

**How it showed.** A recovery lacks one payment of operators 3 to 5, and the cluster runs on. Those three later lose their disks, and restore their earlier data. `approve` continued from that log and dropped two intact voters, with every wallet, signature and freeze since.

**Cause.** A fork's sides were ranked by their numbers of operators, whatever their recoveries.

**Fix.** A log ranks last if another has a later recovery and has had three voters since. An exception is a log that unaware machines have continued after that recovery's time, and that is the longer one.

**Rejected, by reading.** Ranking by the reported recovery time alone, with which one dishonest operator could make its own log the source. Three operators' reports must show the recovery, or `--previous` must name it, which an approver with the stored approval demands.

**Missed cases,** found by a model that tested this fix. Once the source had applied a further recovery, its log no longer showed that it had served, so a plan now records that time. And with only two witnesses the abandoned log still won, so `approve` now refuses until the operators pass `--previous` or leave those reports out.

**Cost.** One field in a plan. A false report can make `approve` refuse until it is left out.

**Tests.** `sim.TestSecondRecoveryRevivesNoAbandonedLog`, `sim.TestRestartedRecoveryRevivesNoAbandonedLog`, `sim.TestApproveDropsNoRecoveredLogThatOnlyTwoOperatorsKnow` and `recovery.TestOnlyAConfirmedRecoverySupersedesALog`.
