# Behind HTTP/1.1, a failover stalled a TypeScript client

**Found by** a model that tested the tools. With 800 or 2,000 payments waiting, the leader's failure made small payments take 4 to 8 s.

**Cause.** Each answered retry earns eight more, so all polls moved within a few round trips. Their TLS handshakes blocked the event loop.

**Fix.** Over HTTP/1.1, a poll's answered retry earns one. The longest payment then took 0.6 to 1.8 s, on three cores shared with the nodes.
Go's handshakes do not block its other calls, so it keeps the higher credit.

**Cost.** Those polls need seconds to resume after a failover or an outage, so they can see a decision later, or reach their timeout.

**Test.** TypeScript's `execution.test.ts`.
