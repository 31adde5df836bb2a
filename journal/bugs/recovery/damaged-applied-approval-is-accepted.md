# A node accepted a damaged applied approval

**Found by** a model that tested the fix for [returned disks](returned-voters-sign-after-recovery.md).

**How it showed.** With one flipped bit in `shard`, three returned machines signed a paid request ID again. One in `time` kept a recovered node unready.

**Cause.** The node verified no signature. Both it and `recover` took a file with a damaged `cluster_id` for another cluster's, and `recover` also skipped one with a damaged `format`.

**Fix.** `node.ReadStoredApproval` verifies the file's signature with the own cluster ID substituted. A file is foreign only if its ID differs and that check fails, and the
node logs it. `recover` calls the same function before it skips a file. The check works on the file's bytes, because `cuvane-node` does not link package `recovery`.

**What remains.** A file with damage in both `cluster_id` and another field counts as foreign.

**Cost.** A node rejects an approval whose keys were reordered. White space and a byte order mark do not matter.

**Tests.** `node.TestAppliedEpochTimesAreTheLatestOfTheOwnCluster` and `recovery.TestInspectRejectsAStoredApprovalWithADamagedHeader`.

**Later.** That is fixed: `node.ReadStoredApproval` returns an error for any other `cluster_id`.
