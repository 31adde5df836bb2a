# `status --config` failed after a failed renewal

**Found by** a model that tested the operator's tools. With an empty `tls_cert_file`, it exited with 1 instead of reporting the failing task.

**Cause.** `status` and `operator drain` required that file, as a further root.

**Fix.** They trust its certificates if it has any.

**Cost.** None.

**Test.** `e2e.TestStatusReportsAnEmptyCertificateFile`.
