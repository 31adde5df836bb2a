# Removing an expired intermediate cleared every alert

**Found by** a model that tested the certificate fixes. Clients still failed, and `status` exited with 0.

**Cause.** A missing issuer was reported only if the node could still send it.

**Fix.** It is reported whenever the previous chain had it, unless the system's roots make it needless.

**Cost.** A private root's expired cross-signed copy must be replaced with the root, not only removed.

**Test.** `node.TestChainIsCheckedAlongItsSignatures`.
