# On a slow link, a call's own hedges starved it

**Found by** models that tested the clients and the admin commands.

**How it showed.** At 2 to 8 Mbit/s, lists, exports, `agent revoke` and a large `policy apply` never completed, although one copy needed
under 5 s.

**Cause.** Three copies shared the link after 800 ms, and each was ended after 5 s whatever its progress.

**Fix.** A response that keeps arriving is not ended, and [only the fastest copy continues](slow-node-holds-calls.md). A sender cannot see an
upload's progress behind the buffers, so an upload gets its own connection and time by its size, while a probe watches the node. Iterating
over a list, events or audit records sizes each page by the last one's duration.

**Cost.** An upload leaves a hung node after about 1.6 s instead of 0.4 s. The node's 20 s for one message and the call's timeout still
apply.

**Tests.** `client.TestSlowResponseIsNotCutOff`, `client.TestTransferIsHedgedOnlyWithoutProgress`, `client.TestPageLimitFollowsTheLink`,
`client.TestEventAndAuditPagesStartSmall`, and
TypeScript's `execution.test.ts` and `transport.test.ts`.
`client.TestListSizesEachPageByThePreviousDuration` and TypeScript's `timing.test.ts` cover the iteration over a list.
