# A renewal without its upper intermediate was adopted

**Found in** the project's own records. Without `tls_ca_file`, a node under a private CA adopted such a chain, and clients failed.

**Cause.** Both chains led to an unknown root, so they had the same rank.

**Fix.** At that rank, a chain with fewer certificates is held and reported. A node that starts with one has nothing to compare it with, so the task now fails for every chain of intermediates whose root is unknown.

**Cost.** A valid shorter chain waits until `tls_ca_file` is set, the served chain expires, or the node restarts. A complete private chain is reported too until `tls_ca_file` is set, because the same file is complete for a client that trusts its last issuer.

**Still open.** A lone certificate at the start only logs a warning. Development clusters have one, and it looks the same as one that lacks all its intermediates.

**Test.** `node.TestRenewalWithoutItsUpperIntermediateIsHeldWithoutACAFile` and `node.TestIncompleteChainIsReportedAfterARestartWithoutACAFile`.

`node.TestLoneCertificateWithoutItsIntermediateIsReported` is an expected failure for what remains open.
