# A lone leaf certificate of a new issuer was adopted

**Found by** a model that tested the certificate fixes.

**How it showed.** A renewed file held only the leaf, whose issuer had a new key or a new name. New clients failed the handshake.

**Cause.** A chain counted as truncated only if the key of a previous intermediate had signed its last certificate.

**Fix.** The previous intermediate's name suffices, which covers a new key.

**Open.** A renamed issuer still passes. The node does not know its clients' roots, so that chain looks like one from a private root, and
for the same reason a chain that drops a private root's cross-signed copy is refused until a restart. No fix was tried for either.

**Test.** `node.TestChainIsCheckedAlongItsSignatures`, whose two subtests are expected to fail.
