# An incomplete renewed chain was adopted without an error

**Found by** a model that tested the tools.

**How it showed.** A file without its upper intermediate was adopted, and `status` exited with 0. Clients failed at the next restart, or at
once if the CA had rekeyed that intermediate.

**Cause.** [Retaining intermediates](cross-signed-root-required.md) replaced the refusal. It follows only signatures, and returned no error.

**Fix.** A chain is refused if its last issuer has a previous intermediate's name and another key. A chain that needed a retained
intermediate fails the task until the file is complete, also after that intermediate expires. Neither applies below a system root.

**Cost.** To drop a private root's cross-signed copy, an operator must append the root or restart the node.

**New names.** If the intermediates had new names too, the chain was adopted without an error, and `status --config` trusted the node's own file. Now the task
fails if the last issuer is unknown and the previous chain was longer or led to a system root. With `--ca-file`, `status` trusts [none](ca-file-trusts-own-root.md) of the
certificates of the node's file, so it also finds the other truncated chains.

That has two costs. After a move to a private root with fewer intermediates, or from a public root, the task fails until the root is appended or the node restarts.
And `--ca-file` must hold the node's own CA too.

**Still open.** Such a chain is adopted. The same bytes are a complete chain for clients whose root is the missing issuer, so no rule can refuse
the one and adopt the other unless the node is told its clients' roots.

**Tests.** `node.TestShorterChainOfAnUnknownIssuerIsReported`, `e2e.TestStatusVerifiesTheNodesChainAgainstTheCAFile` and
`node.TestChainIsCheckedAlongItsSignatures`, whose subtest for new names expects the adoption as a failure.

**Later.** Since 4d745556 the node is told those roots with `tls_ca_file` (`node.TestDefectiveChainDoesNotReplaceAGoodOne`).
