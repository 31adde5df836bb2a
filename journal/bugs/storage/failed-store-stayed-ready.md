# A node with a failed store kept running

**Found by** a model that tested storage, and one that reviewed the code.

**How it showed.** After a periodic flush had failed, an idle node kept leading and reported ready, while no list got an answer.

**Cause.** A storage error reached the node only through a shard's next write. The shutdown also waited without limit for goroutines that can block on the failed database's mutex.

**Fix.** The store reports its first error to the node. If the shutdown has not ended 5 s after any fatal error, the process exits without it.

**Cost.** None.

**Test.** `e2e.TestIdleNodeExitsAfterABackgroundFailure`, `node.TestRunReturnsAfterAFailureDespiteABlockedShutdown`.
