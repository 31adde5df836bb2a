# Behind a proxy, a caller without a key denies all large changes

**Found by** a model that tested the node's front and its flow control.

**How it showed.** With eight stalled uploads through HAProxy, 12 of 12 edits of 24 KB got 429, although they had `Cuvane-Body-Hash`.

**Cause.** The budget for large bodies followed the connection's history and its address, which all callers share behind a proxy. The header was ignored on a connection that had carried a valid call.

**Fix.** When the connection's budget is full, the node checks the header on any connection, and charges the body to its business in a separate budget.

**Cost.** Up to 128 MiB more memory.

**Test.** `server.TestSignedBodyHashPassesAFullBudgetOfItsConnection`.
