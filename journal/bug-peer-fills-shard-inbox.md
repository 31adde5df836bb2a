# One operator could fill a shard's inbox

**Found by** a model that reviewed the [ECDSA supply](supply-review.md).

**How it showed.** With 32 MiB from one peer in the inbox, every other peer's messages were dropped. That could hide a forwarded dealing or a complaint, and so get an
address signed for which honest operators have no share.

**Cause.** Only heads had a bound for each operator.

**Fix.** All of the inbox's bounds apply to each operator.

**Cost.** An inbox can hold 32 MiB for each operator instead of in all.

**Still open.** The workers' queues, such as those of nonce requests and supply jobs, are shared. A flood there delays payments, which a dishonest leader can do anyway.

**Tests.** `shard.TestOneOperatorsMessagesDisplaceNoComplaintOfAnother`; `signer.TestOneOperatorsNonceRequestsDisplaceNoneOfAnother` is expected to fail.
