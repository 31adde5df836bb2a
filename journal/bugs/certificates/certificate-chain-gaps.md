# A renewed chain with a gap was adopted

**Found by** a model that tested the recovery's fixes.

**Symptom.** New clients failed the handshake after a renewal whose file ended after the first of two intermediates, or held an intermediate with the issuer's name and an old key.

**Cause.** The node looked for a missing intermediate only above a lone leaf, and matched issuers by name alone.

**Fix.** The node follows signatures from the leaf. It [completes the path](cross-signed-root-required.md) with the previous intermediates, and keeps the previous chain if an unused intermediate has the name of the last issuer.

**Test.** `TestChainIsCheckedAlongItsSignatures`.
