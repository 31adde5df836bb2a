# A signed payment read `refused` after a fork recovery without the other side's report

**Found by** a model that tested the fixes of recovery plans. It was a regression of [keeping common refusals](../forks/fork-supersedes-last-common-refusal.md).

**Symptom.** A halted replica compared its log with a longer one of its own side, whose node was then lost or banned. The plan had a `LossTime` in 1970 but a late `RefusalTime`.

**Cause.** `ForkRefusalTime` is valid only for the compared logs, but it also raised the start of a fork with a log that no report described.

**Fix.** An unknown start of a fork applies to both times.

**Test.** `recovery.TestForkStartIsUnknownWithoutAReportOfAnotherSide`.
