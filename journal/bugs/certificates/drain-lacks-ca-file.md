# `operator drain` could not trust a private CA

**Found by** a model that tested the operator's tools.

**How it showed.** With a private CA, the command failed whenever `tls_cert_file` did not verify the served certificate, as after a failed renewal.

**Cause.** It trusted only that file and the system's roots.

**Fix.** It has `--ca-file`, like `status`. No other operator's command calls the API.

**Cost.** None.

**Test.** `e2e.TestStatusReportsAnEmptyCertificateFile`.
