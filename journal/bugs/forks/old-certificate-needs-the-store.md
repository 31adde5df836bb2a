# With all stores down, a restarted node was ready but signed nothing

**Found by** a model that tested history segments.

**Symptom.** After three restarts in an outage of the stores, every payment got 503, and all five nodes were ready.

**Cause.** A replica renewed its fork certificate only when an item needed one, and sent the old one for ever. A restarted peer must compare its three heads with
its log before it releases anything, and their hashes were in a segment.

**Fix.** A replica that has a certificate renews it at its next announcement once it lags by 32 entries. The state keeps at least 8,000 hashes. A replica that
still waits for hashes for 1 s makes its node unready, with the reason.

**Cost.** Such a replica verifies two signatures and stores one small record about twice a second. A recovery from a fork can count a side with a renewed
certificate as one that may have signed, which is the cautious answer.

**Limit.** A lagging operator that cannot catch up keeps sending old heads. Ignoring an old head whose signer has since signed a head on this log would
remove that wait. It was rejected, because two dishonest signers of a certificate could then hide it.

**Tests.** `fork.TestRestartNeedsNoHashOfAnOldCertificate`, `fork.TestReplicaReportsThatItWaitsForHashes`.
`fork.TestLaggingOperatorsCertificateStopsNoReplicaWithoutHashes` shows the limit.
