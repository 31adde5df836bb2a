# A broken connection made a valid payment unusable

**Found by** a model that tested the clients and connectors.

**How it showed.** A retry lost its connection inside the body of an x402 version 1 offer. Both SDKs said that the payment was unusable, and the next retry delivered with it.

**Cause.** A failed read counted as an unpayable offer, which is final for a signed payment.

**Fix.** It is a network error.

**Cost.** None.

**Test.** `x402.TestInterruptedOfferLeavesAPaymentUsable` and `purchase-retries.test.ts`.
