# SIGTERM closed the store under running lists

**Found by** a model that tested the node's front. A leader that served forwarded lists exited with 1 and "leaked snapshots".

**Cause.** `Shutdown` waited only for the node's own clients, and for those only 2 s.

**Fix.** It also waits for forwarded calls, and refuses new ones. After its timeout it still waits for each call that holds a snapshot.

**Cost.** A stop can take 1.5 s and one page longer.

**Tests.** `server.TestShutdownOutlastsEverySnapshot`, `server.TestShutdownWaitsForForwardedCalls`.
