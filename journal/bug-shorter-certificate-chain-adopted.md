# A renewal without its upper intermediate was adopted

**Found in** the project's own records. Without `tls_ca_file`, a node under a private CA adopted such a chain, and clients failed.

**Cause.** Both chains led to an unknown root, so they had the same rank.

**Fix.** At that rank, a chain with fewer certificates is held and reported.

**Cost.** A valid shorter chain waits until `tls_ca_file` is set, the served chain expires, or the node restarts.

**Still open.** A node that starts with the incomplete chain has nothing to compare it with, so it serves it and logs a warning.

**Test.** `node.TestRenewalWithoutItsUpperIntermediateIsHeldWithoutACAFile`.
