# A renewal without its upper intermediate was adopted

**Found in** the project's own records. Without `tls_ca_file`, a node under a private CA adopted such a chain, and clients failed.

**Cause.** Both chains led to an unknown root, so they had the same rank.

**Fix.** At that rank, a chain with fewer certificates is held and reported. A node that starts with one has nothing to compare it with, so the task now fails for every chain whose root is unknown. That includes a lone certificate, because one from a private root looks the same as one that lacks all its intermediates. Development clusters append their root to each chain.

**Cost.** A valid shorter chain waits until `tls_ca_file` is set, the served chain expires, or the node restarts. A complete private chain is reported too until `tls_ca_file` is set, because the same file is complete for a client that trusts its last issuer.

**Tests.** `node.TestRenewalWithoutItsUpperIntermediateIsHeldWithoutACAFile`, `node.TestIncompleteChainIsReportedAfterARestartWithoutACAFile` and `node.TestLoneCertificateWithoutItsIntermediateIsReported`.
