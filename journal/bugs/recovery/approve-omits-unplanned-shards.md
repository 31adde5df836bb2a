# `approve` named neither a skipped shard nor a missing sibling

**Found by** a model that tested the fixes of recovery plans.

**Symptom.** The nodes that knew of a missed recovery had no report. `approve` planned another shard or none, and a paid request ID was signed again.

**Cause.** It printed only planned shards, and took one node's report for its whole operator's.

**Fix.** It names the shards without a plan, and each known node without a report. If there are both, it signs nothing without `--allow-missing-reports`.

**Still open.** Operators who pass that flag, or start three intact voters without a recovery, get the [same result](recovery-ignores-lost-recovery.md). Requiring every report would block a recovery for as long as any node is gone.

**Test.** `recovery.TestApproveNamesUnplannedShardsAndSiblingsWithoutAReport` and `recovery.TestUnplannedShardNeedsAllReports`.
