# An x402 offer of under 6 s was signed and could not settle

**Found by** a model that collected the known limits.

**How it showed.** The reference facilitator requires 6 s of remaining validity, so such a payment was counted and always rejected.

**Cause.** The SDKs accepted any positive `maxTimeoutSeconds` on Base.

**Open. Failed attempt.** Both SDKs treated such an offer as unpayable. That broke the fault test `x402-expired-retry.mjs`, whose seller offers 5 s and accepts them, so it was undone.
The seller states no minimum, and only its facilitator knows one. An option with a safe default would break that test too.

**Test.** The `todo` test in `sellers.test.ts`.
