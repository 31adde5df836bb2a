# The SDKs' retry budget starved calls on a healthy cluster

**Found by** models that tested signing, the clients and time.

**How it showed.** After a 33 s outage, nearly all waiting calls timed out. With 300 long polls, one failover took 10 s. Behind a busy
agent's 429s, a freeze took 30 s.

**Cause.** All extra attempts shared one queue, oldest first. The oldest call timed out before its answer could earn credit, a poll earned
it only after its wait, and a 429 earned none. A quota's 429 was retried although it lasts all day.

**Fix.** Failovers, retries after a 429, retries after a 503 and long polls have separate budgets. Each serves its oldest and newest call in
turn; serving only the newest would let one failing call take every unit. A poll's retry has no wait. A quota ends the call at once with
`QuotaError`.

**Cost.** In an outage, a client can send up to 40 extra attempts a second to a shard instead of 10.

**Tests.** `client.TestBudgetServesBothEndsOfItsQueue`, `client.TestFailoverPassesOtherWaitingCalls`,
`client.TestQuotaEndsCallWithoutRetry`, and TypeScript's `execution.test.ts`.
Its `retry.test.ts` covers the quota.
