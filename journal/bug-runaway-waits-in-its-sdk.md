# A runaway agent's calls waited in its own SDK

**Found by** a model that measured flow control. Calls waited 8 s.

**Cause.** The SDKs queue up to 65,536 calls for a shard, and retry each 429. A wallet that kept sending more than its shard signs thus built a queue that only the timeout bounded.

**Fix.** Both SDKs measure the queue of a wallet's calls beyond its first 512. If that has grown by over a tenth of the answers in each of two seconds, it is limited to one second of answers until it is empty, and further calls fail at once. A burst, a pool of workers and an outage's backlog do not meet that condition.

**Rejected.** A limit on the wait of every queued call would fail a payroll that is submitted at once.

**Cost.** Such a program now gets errors where it got late answers. What it queued in the first two seconds still waits: for 2 s at twice the shard's rate, and longer at higher rates. Many wallets that overload a shard together are not limited.

**Tests.** `retry.TestCallBeyondItsLanesRateEndsWithinTwoSeconds`, `retry.TestBacklogThatStopsGrowingFailsNoCall`, and a vector that both SDKs pass.
