# A seller's large rejection ended the agent's process

**Found by** a model that tested an agent that buys.

**How it showed.** After a 402 with a body of over 1 MiB, the later abort of the call's signal was an unhandled rejection in Node.js 20 and 22.

**Cause.** The SDK read `response.clone()` and cancelled that branch at the limit. The other stayed open in `error.cause`, and `fetch` rethrew the result of cancelling it.

**Fix.** The body is read once, up to the limit, and `cause` is a new `Response` with those bytes. The body of a 402 whose header has the offers is no longer awaited.

**Cost.** `cause` has at most 1 MiB of a 402's body.

**Tests.** The first test of `sellers.test.ts`.
