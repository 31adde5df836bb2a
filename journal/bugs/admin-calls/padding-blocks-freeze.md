# One node blocked every freeze with padding

**Found by** a model that tested the clients' fixes.

**How it showed.** A proxy at the leader answered freezes with spaces without end. Six of six freezes timed out, and the next payment was
signed.

**Cause.** Padding counted as progress, which suppressed all hedges. A call that timed out recorded no failure, so its repeat chose the same
node.

**Fix.** [Downloads are hedged](../admission-and-retries/slow-node-holds-calls.md), and the nodes that hold a call at its timeout are avoided. Excluding freezes
from large responses would not do: they return the whole policy.

**Cost.** None beyond that fix's.

**Tests.** `client.TestEndlessResponsesAreHedged`, and TypeScript's `execution.test.ts`.
`client.TestNodeThatHoldsACallAtItsTimeoutIsAvoided` and TypeScript's `timing.test.ts` cover the timeout.
