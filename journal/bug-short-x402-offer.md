# An x402 offer of under 6 s was signed and could not settle

**Found by** a model that collected the known limits.

**How it showed.** The reference facilitator requires 6 s of remaining validity, so such a payment was counted and always rejected.

**Cause.** The SDKs accepted any positive `maxTimeoutSeconds` on Base.

**Fix.** The facilitator's source sets no maximum, so both SDKs sign for at least 7 s, and only while 6 s are left. A policy that allows less gives `InvalidTransactionError` before the signature.

**Failed attempt.** Treating such an offer as unpayable broke the fault test `x402-expired-retry.mjs`, whose seller offers 5 s and accepts them. That test also needs the authorization to expire within 7 s, which rules out a higher minimum.

**Cost.** An authorization can outlast its offer by 6 s. A seller with such an offer has only 1 to 2 s to settle, and a slower one still rejects a counted payment.

**Tests.** `x402.TestShortOfferIsSignedWithTheValidityThatFacilitatorsNeed` and `sellers.test.ts`.

`x402.TestSellerWithAShortOfferHasAllOfItToSettle` is an expected failure for what remains open.
