# A rotation to a listed key dropped the agent's expiry

**Found by** a model that tested the caps.

**How it showed.** The new key was added by an edit first. It inherited the limits but no expiry, and paid after it.

**Cause.** `DeriveRotated` keeps a listed key's own expiry, also if it has none.

**Fix.** From entry version 5 such a rotation gets 400. Copying the expiry was rejected: `audit verify` derives the policy without knowing the entry version, so earlier exports would become invalid.

**Cost.** The admin sets the new key's expiry first.

**Test.** `ledger.TestRotationToAListedKeyKeepsTheExpiry`.
