# The retry of a paid purchase looked unpaid while its seller was down

**Found by** a model that tested the clients.

**How it showed.** An x402 seller settled a payment and crashed. The retry returned the proxy's 502 without a payment, or a plain network error, in both SDKs. An agent could then buy again under a new ID.

**Cause.** A call consulted only its own payment unless the seller's offers had changed. An earlier fix covered only the MCP server, and only statuses.

**Fix.** Before a call without a payment reports a status of 400 or more, or a failure that is not the cluster's, it reads the purchase's stored payment. The outcome is unknown if that exists and is not refused, or if the read fails. The MCP server's own check is gone.

**Failed attempt.** Every problem of that read counted as "no payment". A model that tested the fix found that the retry of a removed agent still looked unpaid. Only `not_found` counts now.

**Cost.** One read after each such failure. A call that is aborted before it has paid cannot make that read, so its outcome is unknown too.

**Tests.** `x402.TestRetryAtASellerThatIsDownHasAnUnknownOutcome`, `x402.TestRetryOfARemovedAgentHasAnUnknownOutcome` and `purchase-errors.test.ts`.
