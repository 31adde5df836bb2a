# Retries after a rate limit ended at 16 s

**Found by** a model that tested the business tools' fixes.

**How it showed.** `settlement` gave `unknown` after a limit of 18 s, although the manual says 30 s.

**Cause.** The last delay ran into the deadline, and no attempt followed it.

**Fix.** The last attempt is at the deadline, and each has its own timeout.

**Cost.** None.

**Tests.** `chainrpc.TestCallOutlastsARateLimitOfThirtySeconds`.
