# Status 101 hung `fetch_paid` beyond its timeout

**Found by** a model that tested an agent that buys.

**How it showed.** A seller answered `101 Switching Protocols` and kept the connection open. The tool never answered, and `cuvane mcp` ignored SIGTERM.

**Cause.** For that status `net/http` returns the raw connection as the body, and no longer watches the context.

**Fix.** `httppool.RejectUpgrade` closes it and returns an error, for sellers, webhooks, relays, RPC servers and nodes.

**Cost.** None.

**Tests.** `httppool.TestTransportRejectsAnUpgrade` and `x402.TestUpgradeAfterThePaymentIsAnUnknownOutcome`.
