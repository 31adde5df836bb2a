# With all stores down, one reference to an old payment stopped its shard

**Found by** a model that tested history segments. A model that tested the request index found the same cause behind freezes that got 503.

**Symptom.** The leader had an old payment in its cache, and proposed a request that refers to it. No follower could apply that entry until a store returned. A
witness that could not load such a payment also dropped its whole batch of receipts.

**Cause.** A node answered its peers only from its store.

**Fix.** A load asks a peer for the directory or an uncompressed page, and verifies it against the root as before. The peer answers from its cache or its store. If
it has not evicted that segment, it builds it from its state and keeps it for 15 s. So whatever the leader could read, the followers can.

| Rejected | Reason |
| --- | --- |
| Send the pages with the entry | It makes segments part of the permanent log format. |
| Propose only while the leader's store works | The store can fail a moment later. |

**Cost.** `SegmentRequest` has three more fields in peer protocol 11. Pages that a call reads from a peer are not compressed. Copies of whole objects still are.

**Limit.** If the leader stops between the commit and the followers' reads, nobody has the page. Closing that needs a quorum to confirm each such read before the proposal.

**Tests.** `sim.TestFollowersReadTheLeadersCacheWhileTheStoresAreDown`, `sim.TestFollowersReadTheLeadersStateWhileTheStoresAreDown`, `history.TestPeerCannotForgeAPart`.
`sim.TestShardSignsAfterTheOnlyReaderOfAnOldPaymentCrashes` shows the limit.
