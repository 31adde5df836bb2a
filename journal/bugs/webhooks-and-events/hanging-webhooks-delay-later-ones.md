# Hanging webhooks delayed an endpoint's later ones

**Found by** a model that tested the connectors.

**How it showed.** With one connection for each endpoint, a freeze's message arrived 73 s after five messages on which the receiver hung.

**Cause.** First attempts and up to 16 retries wait for the connections in one queue.

**Fix.** Retries use at most half of an endpoint's connections, or its only one, so at most one precedes a new message.

**Still open.** Earlier first attempts still take 15 s each. A shorter timeout would fail slow receivers, and more connections need descriptors. `notify.TestHangingFirstAttemptsDelayNoLaterMessage` expects that failure.

**Cost.** An endpoint with under 32 connections retries fewer messages at a time.

**Test.** `notify.TestHangingRetriesDelayNoLaterMessage`.
