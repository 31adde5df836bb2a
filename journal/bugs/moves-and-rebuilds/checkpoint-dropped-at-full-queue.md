# A full background queue dropped a verified checkpoint

**Found by** a model that [reviewed the design](../../final-design-review.md). It never showed on running nodes.

**Cause.** `replaceDisk` gave up if the queue refused its task. The checkpoint was then neither installed nor aborted, so its files stayed until a
restart, and the node fetched another.

**Fix.** The shard keeps the task, and offers it again in each pass. The queue of checkpoint tasks never drops one either, but it was not used:
a slow archive would then hold up all checkpoints. The other caller of `replaceDisk` no longer retires a replica whose last flush has failed.

**Cost.** None.

**Test.** `shard.TestDiskReplacementWaitsForRoomInTheBackgroundQueue`.
