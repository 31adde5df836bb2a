# A lone leaf certificate of a new issuer was adopted

**Found by** a model that tested the certificate fixes.

**How it showed.** A renewed file held only the leaf, whose issuer had a new key or a new name. New clients failed the handshake.

**Cause.** A chain counted as truncated only if a previous intermediate had issued its last certificate.

**Fix.** A lone leaf never replaces a chain that needed an intermediate, unless it is self-signed or one of the system's roots issued it.

**Cost.** After a move to a private root that issues leaves directly, the file must also hold that root, or the node must restart.

**Test.** `node.TestChainIsCheckedAlongItsSignatures`.
