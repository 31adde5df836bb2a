# The certificate task confused a root's keys

**Found by** a model that tested the [previous fix](certificate-task-misses-defects.md).

**Symptom.** New clients failed while the task passed: after a renewal below a rekeyed root without its rollover certificate,
and after a truncated chain or a lone leaf had replaced a chain with one.

**Cause.** Issuers were compared by name, and two checks still counted a rollover certificate as a root.

**Fix.** It counts as an intermediate. Issuers are compared by signature, or by key identifier if the chain lacks them.
Two refusals by name still exempt rollover certificates, because they would refuse complete chains of the root's old key. The task reports an unknown key of that name instead.

**Cost.** After a chain with a rollover certificate, a leaf that the root issued [needed that root appended](lone-leaf-refused-after-rollover.md). Without key identifiers, names still decide.

**Tests.** `TestRenewalsDistinguishTheKeysOfARoot`. `TestLostRolloverCertificateIsReportedWithoutKeyIDs` is expected to fail.

A model that tested this fix found that a valid, shorter chain of another private root is now reported too.
The file does not show whether its absent issuer is a root or an intermediate. An attempt left rollover certificates out of the
comparison of lengths. It silenced 8 complete chains and 24 that clients reject, so it was reverted.
`TestShorterChainAfterARolloverCertificateIsAccepted` is expected to fail for that chain and for a lone leaf.

**Later.** 4d745556 removed `TestLostRolloverCertificateIsReportedWithoutKeyIDs` and `TestShorterChainAfterARolloverCertificateIsAccepted`. That commit fixed both cases by verifying against `tls_ca_file` (`node.TestDefectiveChainDoesNotReplaceAGoodOne`).
