# A runaway agent's calls wait in its own SDK

**Found by** a model that measured flow control. Calls waited 8 s.

**Cause.** The SDKs queue up to 65,536 calls for a shard, and retry each 429. A wallet that keeps sending more than its shard signs thus builds a queue that only the timeout bounds.

**Failed attempt.** Both SDKs measured the queue of a wallet's calls beyond its first 512. Once that had grown for two seconds, they limited it to one second of answers, and failed further calls at once. That passed on a fake clock. A model that tested flow control on real processes then lost 20 to 60% of a payroll of 20,000 to 60,000 payments, all of which c04f5ebe signs within 10 s. The SDK itself spreads such a batch over more than two seconds, because it builds and signs each call first. Another business's burst through the same client failed too. The fix was undone, because failing allowed payments is worse than answering late.

**Why it is hard.** Until a batch ends it looks like a runaway, and its last call cannot be answered within 2 s either. Only the caller knows which it prefers, and it says so with its timeout.

**Still open.** `retry.TestCallBeyondItsLanesRateEndsWithinTwoSeconds` expects the failure.
