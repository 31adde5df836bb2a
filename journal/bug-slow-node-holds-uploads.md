# One congested node held every large edit

**Found by** a model that tested the clients' fixes.

**How it showed.** With the leader receiving at 128 kbit/s and four fast nodes, an edit with 5,000 payees took 14 s.

**Cause.** [The fix for slow links](bug-hedges-starve-slow-link.md) suppressed an upload's hedges while the node answered small probes.

**Fix.** An upload is hedged once like any call. Only the third copy waits for the probes, and each copy has twice the time, up to 20 s.

**Cost.** On a slow link two copies share the node's 20 s, so a body must take about 10 s alone, not 20 s. Two congested nodes can still hold
an upload, and a creation of wallets is hedged only after the time for its keys.

**Tests.** `client.TestTransferIsHedgedOnlyWithoutProgress`, and TypeScript's `execution.test.ts`.
