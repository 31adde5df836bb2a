# Long polls multiplied on a link with high latency

**Found by** a model that tested the clients' fixes.

**How it showed.** With 900 ms of delay, 100 waiting payments made 619 to 1,239 reads in 20 s.

**Cause.** A liveness probe had 600 ms on any link, and the end of a wait 400 ms, so every long poll was hedged.

**Fix.** Both limits add the last probe's latency, up to 2 s. A hedge that waits for the budget is withdrawn once the node answers.

**Cost.** A long poll leaves a hung node later by that latency.

**Tests.** `client.TestProbeTimeoutFollowsLatency`, and TypeScript's `execution.test.ts`.
