# One unusable payee made all x402 offers unpayable

**Found by** a model that tested the fixes of the clients and connectors.

**How it showed.** The payee of the cheapest Solana offer had lost its token account. Both SDKs said that no offer is payable, although a second one was.

**Cause.** The payee was checked only when the selected offer's transaction was built.

**Fix.** Go then tries the next offer that the policy allows. TypeScript checks the payee in `selectOffer`, because the x402 client selects and pays in separate calls.

**Cost.** With several offers, TypeScript reads the selected payee's accounts twice.

**Test.** `x402.TestOfferWithAnUnusablePayeeIsSkipped` and `unsettleable.test.ts`.
