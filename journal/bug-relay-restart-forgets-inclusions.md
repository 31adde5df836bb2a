# After a relay's restart, a lagging balance passes the same funds twice

**Found by** a model that tested the clients and connectors. A wallet with $100 had $200 signed.

**Cause.** The blocks of a wallet's finalized payments are only in memory, so the relay cannot tell that a balance precedes them.

**Open.** No fix was tried, and no test shows it. It needs a server that lags beyond finality.
