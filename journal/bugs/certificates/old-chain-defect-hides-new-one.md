# A harmless defect of the running chain hid a renewal's defects

**Found by** a model that tested the operator's tools. With an expired cross-signed root in the bundle, a leaf of another issuer was adopted.

**Cause.** A check that the running chain fails is skipped, and one function held three checks.

**Fix.** They are separate, and an expired intermediate passes only if the running chain has that very certificate.

**Cost.** None.

**Test.** `node.TestChainIsCheckedAlongItsSignatures`.
