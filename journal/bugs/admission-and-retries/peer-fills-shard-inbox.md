# One operator could fill a shard's inbox

**Found by** a model that reviewed the [ECDSA supply](../../supply-review.md).

**How it showed.** With 32 MiB from one peer in the inbox, every other peer's messages were dropped. That could hide a forwarded dealing or a complaint, and so get an
address signed for which honest operators have no share.

**Cause.** Only heads had a bound for each operator.

**Fix.** All of the inbox's bounds apply to each operator.

**Cost.** An inbox can hold 32 MiB for each operator instead of in all.

**The same mistake.** Nonce requests, waiting and approved rounds, supply jobs, receipts to sign and the items that wait for clearing each had one bound for all peers.
Each operator now has its own, and the workers serve the operators in turn. At most eight of an operator's base OTs are in the background queue, where complaints are checked.
These queues can hold five times as much. A flood still uses CPU and bandwidth. A queued message pins no frame buffer, because decoding copies its fields (`wire.TestDecodedMessagesOutliveTheirBuffer`).

**Tests.** `shard.TestOneOperatorsMessagesDisplaceNoComplaintOfAnother`, the three `signer.TestOneOperators…` tests, `fork.TestOneRecipientsItemsDisplaceNoneOfAnother`
and `work.TestFairQueueServesOwnersInTurn`.
