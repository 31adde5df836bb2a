# An approved payment could not be completed from a slower clock

**Found by** a model that tested the clients.

**How it showed.** A worker whose clock was 30 s ahead started a payment. After the approval, another worker's `pay` sent about 500 requests
over 30 s.

**Cause.** Only a later timestamp completes an approved payment, and the SDKs used only their own clock.

**Fix.** An approved payment names its `latest_timestamp`, and the SDKs sign again above it. They do the same for a retraction or rejection,
never for an approval. A payment that stays approved is tried at most three times before a pause of 1 s.

**Cost.** One more request in that case.

**Tests.** `client.TestApprovedPaymentFollowsClockThatIsAhead`, `client.TestOnlyStopsFollowALaterDecision`, and TypeScript's
`retry.test.ts`.
