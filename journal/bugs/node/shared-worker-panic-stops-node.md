# A runtime error on a shared worker ends the node (open)

**Found by** a model that reviewed the code, as the remainder of [the fix for a shard's handlers](handler-panic-stops-node.md). No input is known to cause one.

**Why it stays.** Recovering in the worker pool was considered and rejected. One task serves a batch from several shards, so no single replica can be stopped. It may also hold a mutex, or have used a nonce or a correlation
without erasing it, and a second use reveals a key share. The exit discards all of those, and the supervisor restarts the node.

**Test.** `node.TestRuntimeErrorOnASharedWorkerEndsNoNode` is an expected failure.
