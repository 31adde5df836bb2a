# A fast clock made `fetchPurchase` forbid the retry of a valid payment

**Found by** a model that tested an agent that buys.

**How it showed.** With a clock 90 s ahead and one rejection, the error said that the authorization had expired. A retry settled it.

**Cause.** `validBefore` comes from the cluster's time, and was compared with the local one.

**Fix.** x402 and MPP use the cluster's `transaction_expired`, as Go does.

**Cost.** MPP reads the payment after a rejection.

**Tests.** `sellers.test.ts`.
