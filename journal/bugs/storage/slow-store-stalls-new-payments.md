# One follower's slow store let duplicates of old payments stall a shard

**Found by** a model that recorded faults of stores under load.

**How it showed.** Two operators were down, and a follower's bucket took 0.8 s for a read. One agent sent the bytes of ten old payments a second under new request IDs, and another business's new payments took up to 5.5 s.

**Cause.** Each refusal is an entry that every replica must apply with the old payment. A load left its queue only once its entry was the next, and asked the node's own store for as long as that answered within 1 s.

**Fix.** While an entry waits for a load, the loads of the following entries pass the queue too, up to 32. Such a load asks all peers after 150 ms. The leader has the page in its cache. The longest wait fell to 0.6 s.

**Cost.** A slow load can draw a page from each peer, and a read from each of their stores. The loads of a withdrawal or a reconciliation are hedged, but do not start ahead.

**Tests.** `history.TestUrgentLoadAsksPeersWhileTheOwnStoreHangs`, `sim.TestDuplicatesOfOldPaymentsDelayNoOtherPaymentBesideASlowStore`.
