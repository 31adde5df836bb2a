# Behind an HTTP/1.1 proxy, waiting payments starved all other calls

**Found by** a model that tested the clients. With 2,000 payments waiting for approvers, a client's small payments took up to 18 s.

**Cause.** Each long poll held one of the client's 1,024 connections to the leader.

**Fix.** Over HTTP/1.1, both SDKs hold at most 896 polls of payments. A further one reads the payment and then waits without a connection.

**Cost.** Those further calls see a decision up to 10 s late.

**Tests.** `client.TestPollsLeaveHTTP1ConnectionsForOtherCalls`, and TypeScript's `retry.test.ts`.
