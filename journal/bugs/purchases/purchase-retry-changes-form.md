# A purchase's retry sent a form with other bytes

**Found by** a model that tested purchases, by reading.

**How it showed.** An MPP challenge on Base is stored for retries. If it has a digest of the body, no retry of a `FormData` could match it.

**Cause.** `fetch` chooses a random boundary for each request.

**Fix.** The boundary is a hash of the form's parts. A `Request` that was built with a form keeps its own boundary.

**Cost.** One more copy of the body.

**Test.** `purchase-retries.test.ts`.
