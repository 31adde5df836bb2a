# A checksum file beside an applied approval stopped the node

**Found by** a model that tested the fix for [returned disks](../recovery/returned-voters-sign-after-recovery.md).

**How it showed.** With `operator.key.applied-*.json.sha256` beside the key file, the node exited at its next start. `recover inspect` failed too.

**Cause.** Both read every file with the prefix.

**Fix.** `node.ListApprovalFiles` requires `.json` at the end. The node logs each other file, because it may be a misnamed approval.

**Tests.** `node.TestAppliedEpochTimesAreTheLatestOfTheOwnCluster` and `recovery.TestInspectIgnoresAChecksumFile`.
