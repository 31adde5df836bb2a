# Behind alternating mirrors, a payment was counted and never sent

**Found by** a model that tested an agent that buys.

**How it showed.** In six attempts of the two SDKs, no mirror got a payment.

**Cause.** The paid request went to the first URL again, and had the payment only if the redirects reached the same origin.

**Fix.** It goes to the URL that answered 402, with the method, headers and body that reached it.

**Cost.** None.

**Tests.** `x402.TestPaymentGoesToTheMirrorThatAskedForIt` and `sellers.test.ts`.
