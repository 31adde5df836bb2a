# A root's lone leaf was refused after a rollover certificate

**Found by** a model that tested the [fix that caused it](rollover-certificate-counts-as-root.md).

**Symptom.** After a leaf with a rollover certificate, the node refused a valid lone leaf of the same private root.

**Cause.** The rollover certificate counted as an intermediate, and no lone leaf of a private issuer could replace a chain with one.

**Fix.** The node adopts the leaf if the previous chain's root signed it, or if key identifiers show that the omitted root did.

**Cost.** If the previous chain already lacked an older rollover certificate, that one counts as the root. As after any
lone leaf, the next lone leaf is adopted whatever its issuer.

**Tests.** `TestRenewalVerdictsMatchAClient` and `TestLoneLeafAfterARolloverIsRefusedWithoutKeyIDs`.
