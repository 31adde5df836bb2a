# A renewed chain with a gap was adopted

**Found by** a model that tested the recovery's fixes.

**Symptom.** New clients failed the handshake after a renewal whose file ended after the first of two intermediates, or held an intermediate with the issuer's name and an old key.

**Cause.** The node looked for a missing intermediate only above a lone leaf, and matched issuers by name alone.

**Fix.** The node follows signatures from the leaf. It keeps the previous chain if an intermediate of that chain signed the last certificate of the path, or if an unused intermediate has the name of that certificate's issuer.
A chain that ends below one of the system's roots may drop a cross-signed copy of that root.

**Cost.** Dropping the cross-signed copy of a root that the system does not trust looks like a truncation, and takes a restart.

**Test.** `TestChainIsCheckedAlongItsSignatures`.
