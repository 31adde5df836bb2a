# An operator could attest two successors

**Found by** a model that read [Stalled epochs](../../stalled-epochs.md).

**How it showed.** Operators approved one manifest with `--offline`, started their nodes, and approved another. Their nodes attested that too, so both had a
certificate, and clients without a pinned manifest could not connect. Two offline approvals did the same.

**Cause.** Only the log of shard 0 made an attestation unique, and an offline one is in no log.

**Fix.** The command and the node both write the manifest's hash to `attested.json` before an attestation leaves them, and refuse a competitor. A node is not ready
for a competitor either, so that shard 0 selects none that can get no certificate.

**Cost.** One synced file for each epoch. To correct an offline approval that was never sent, the operator deletes that file. The record is on one machine, so
an operator with several nodes runs the command on each, as its output says.

**Tests.** `config.TestOperatorAttestsOneSuccessorOfEachManifest`, `sim.TestOperatorThatAttestedOfflineAttestsNoCompetitor`,
`sim.TestCompetitorOfThreeOfflineAttestationsIsNotSelected`, `e2e.TestRecoveryReplacesTheOperatorThatForkedAllShards`.
