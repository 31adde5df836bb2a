# `Pay` missed an approval for 10 s behind a paused node

**Found by** a model that tested the clients.

**How it showed.** The leader paused during a long poll, and the payment was signed 9.6 s after its approval.

**Cause.** A long poll was hedged only after its whole wait.

**Fix.** The calls that a node holds share a probe of its `/healthz`, and are hedged when that has no answer. Short polls were rejected,
because their load grows with the waiting payments.

**Cost.** Up to five small requests a second from a client to each node that holds its calls.

**Tests.** `client.TestLongPollLeavesHungNodeAndKeepsWaiting`, and TypeScript's `execution.test.ts`.
