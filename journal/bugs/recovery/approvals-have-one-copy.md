# Stored approvals had one copy, and a damaged one could count as foreign

**Found by** a model that collected the known limits.

**How it showed.** A node whose key directory was lost or old knew nothing of a recovery. A file with damage in `cluster_id` and another field was ignored.

**Cause.** Approvals were stored only beside the key file, and a file of another cluster cannot be verified.

**Fix.** `apply` also stores its approval in `history_url`, and so in a bucket or in each later backup. Nodes and `recover` fetch those that they lack. Any file that this cluster's operators did not sign stops them. If every copy is lost, nothing shows the earlier recovery.

**Missed case,** found by reading. If `history_url` was down during `apply`, it never got the copy. A running node now uploads each applied approval that it lacks, and retries (`node.TestNodeUploadsTheApprovalsThatHistoryURLLacks`).

**Cost.** A start waits up to a second for a bucket that is down, and then continues with a warning.

**Tests.** `node.TestNodeWithoutApprovalFilesTakesThoseInHistoryURL` and `node.TestAppliedRecoveryTimesAreTheLatestOfTheOwnCluster`.
