# `status --ca-file` passed a certificate of the wrong CA

**Found by** a model that tested the certificate fixes.

**Symptom.** After a renewal with a self-signed leaf, or from the wrong CA with its root appended, clients failed and the command exited with 0.

**Cause.** It trusted each self-issued certificate of `tls_cert_file`.

**Fix.** With `--ca-file`, `status` and `operator drain` do not read that file.

**Cost.** A node's self-signed certificate must be in the CA file.

**Test.** `e2e.TestStatusVerifiesTheNodesChainAgainstTheCAFile`.
