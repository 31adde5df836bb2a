# A rejection waited for a copy at a dead leader

**Found by** a model that recorded fault runs.

**How it showed.** A client repeated an executed change while the leader crashed. The new leader answered 409 with `executed` in 0.3 s, but the follower held that for 1.8 s and then answered 503.
Hedging clients waited 2.2 and 2.7 s.

**Cause.** A node [waits for its other copies](../../copies-of-a-request.md) before it passes on such a rejection, and did so until the call's deadline.

**Fix.** It waits for 600 ms. Passing the rejection on instead would tell a client that sent its change once that the change had failed. **Cost.** On links slower than that, one more retry.

**Test.** `server.TestRejectionWaitsUnderASecondForAnotherCopy`.
