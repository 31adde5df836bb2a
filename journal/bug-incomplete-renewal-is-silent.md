# An incomplete renewed chain was adopted without an error

**Found by** a model that tested the tools.

**How it showed.** A file without its upper intermediate was adopted, and `status` exited with 0. Clients failed at the next restart, or at
once if the CA had rekeyed that intermediate.

**Cause.** [Retaining intermediates](bug-cross-signed-root-required.md) replaced the refusal. It follows only signatures, and returned no error.

**Fix.** A chain is refused if its last issuer has a previous intermediate's name and another key. A chain that needed a retained
intermediate fails the task until the file is complete, also after that intermediate expires. Neither applies below a system root.

**Cost.** To drop a private root's cross-signed copy, an operator must append the root or restart the node.

**Still open.** If the intermediates have new names too, the chain looks like a complete one of another private root, and is adopted.
`status --config` does not notice, because it trusts the node's own file.

**Test.** `node.TestChainIsCheckedAlongItsSignatures`. Its subtest for new names is expected to fail.
