# Restored backups formed a quorum

**Found by** a model that tested the operator's tools.

**Symptom.** With three or more restored backups, `recover approve` said that no recovery was needed, and the nodes also started without it. A lost request ID
got a second signature, above the cap and despite an acknowledged freeze. With two survivors and one backup there was no plan and no leader.

**Cause.** Data without an anchor was treated like data after a reboot. Such a replica votes on three peers' reports, which is safe for one rollback only.
Recovery reports did not say that they came from a backup.

**Fix.** Data without an anchor is `disk.TrustRestored`. Its anchor stays empty until the node has caught up, its operator vouches or `recover apply` has run, so a
restart or `inspect` does not clear that. Its replicas flag their reports, and vote only on three unflagged ones. `approve` counts no backup as a voter.
An anchor with a wrong checksum still counts as a reboot, and an anchor's first write is synced, so a power loss needs no recovery.

**Rejected.** Making a restored replica a learner at once: an operator who lost only the anchor could then no longer vouch.

**Cost.** A flag in the peer protocol, and version 3 of reports. With one operator down and one restored, three rebooted ones wait for the fifth or for `vouch`.
An anchor that is restored with the data still looks like a reboot.

**Tests.** `replica.TestRestoredVotersElectNoLeader` (all 1,024 mixes of disks), `storage.TestDataWithoutAnchorStaysRestoredUntilConfirmed`, `e2e.TestRecoveryFromBackups`.
