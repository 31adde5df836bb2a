# The certificate task passed three chains that clients reject

**Found by** a model that tested the certificate fixes.

| Case | Cause | Fix |
| --- | --- | --- |
| A renewal lost a root's key rollover certificate. | Equal names of subject and issuer counted as a root. | A root must have signed itself. The lost certificate is retained and reported. |
| A second truncated renewal had other names again. | It was compared with the first truncated chain. | Each file is compared with the last complete chain. |
| The node started with an intermediate that was not yet valid. | Only its expiry was checked. | The task checks the whole validity period. |

**Cost.** To drop a rollover certificate on purpose, append the new root. The node forgets the last complete chain at a restart.

**Tests.** `TestLostKeyRolloverCertificateIsRetainedAndReported`, `TestShorterChainOfAnUnknownIssuerIsReported` and `TestIntermediateThatIsNotYetValidIsReported`.
