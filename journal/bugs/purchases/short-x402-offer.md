# An x402 offer of under 6 s was signed and could not settle

**Found by** a model that collected the known limits.

**How it showed.** The reference facilitator requires 6 s of remaining validity, so such a payment was counted and always rejected.

**Cause.** The SDKs accepted any positive `maxTimeoutSeconds` on Base.

**Fix.** The facilitator's source sets no maximum, so both SDKs sign for at least 7 s, and only while 6 s are left. A policy that allows less gives `InvalidTransactionError` before the signature.

**Failed attempt.** Treating such an offer as unpayable broke the fault test `x402-expired-retry.mjs`, whose seller offers 5 s and accepts them. That test also needs the authorization to expire within 7 s, which rules out a higher minimum there.

**Second fix.** The Go SDK, which the MCP server uses, now adds those 7 s to the first 8 s of an offer. The Python SDK does the same.

**Still open.** The TypeScript SDK cannot, for that fault test's sake: its retry after 7 s must find the authorization expired. Withholding an authorization that is still valid would pass it, but would lose purchases that the seller accepts. `sellers.test.ts` expects the failure.

**Cost.** An authorization can outlast its offer by 7 s.

**Tests.** `x402.TestShortOfferIsSignedWithTheValidityThatFacilitatorsNeed`, `x402.TestSellerWithAShortOfferHasAllOfItToSettle` and `sellers.test.ts`.
