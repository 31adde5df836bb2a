# An x402 offer of under 6 s was signed and could not settle

**Found by** a model that collected the known limits.

**How it showed.** The reference facilitator requires 6 s of remaining validity, so such a payment was counted and always rejected.

**Cause.** The SDKs accepted any positive `maxTimeoutSeconds` on Base.

**Fix.** Both treat such an offer as unpayable.

**Cost.** A seller whose own facilitator needs less time cannot be paid.

**Tests.** `x402.TestUnpayableOfferLeavesTheIDUnused` and `sellers.test.ts`.
