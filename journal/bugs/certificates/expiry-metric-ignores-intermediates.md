# The certificate's expiry metric covered only the leaf

**Found by** a model that read the code. An intermediate that expired first raised no alert.

**Fix.** The metric is the earliest expiry on the path from the leaf.

**Cost.** It also counts a cross-signed copy that no client needs.

**Tests.** `node.TestChainIsCheckedAlongItsSignatures` and `node.TestCertificateMetricsCoverIntermediates`.
