# `audit verify` accepted a rejection by any key

**Found by** a model that tested roles and the platform, by reading. Three operators could attest a payment that a stranger's key had rejected or canceled.

**Cause.** The verifier checked the signature, and not the signer's role.

**Fix.** The key must have had the role under some policy version since the payment's creation. A refused record does not name the version
of its veto, so no exact one is required. The manual now says that pending changes rest on the operators' word, because their events have no signatures.

**Cost.** None.

**Test.** `audit.TestVerifyRejectsAVetoByAKeyWithoutItsRole`.
