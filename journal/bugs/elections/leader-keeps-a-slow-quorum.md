# A leader kept a quorum that needed a slow node

**Found by** a model that traced a recorded fault run at 3,000 payments a second.

**How it showed.** One node was replaying the log after a restart, and another had just caught up after a cut. A leader then lost its links to the other two. Two of its shards signed almost nothing for 2.2 s, and 414 calls waited up to 3.4 s.

**Cause.** Each commit waited for the replaying node. The only node that reached all voters still counted as recovering, which lasts 4 s, and a leader in good health never transferred to such a node.

**Fix.** It does if that node hears three voters that are neither slow nor behind, and the leader does not. In the simulation the longest wait fell from 2.5 to 3.0 s to about 0.8 s.

**Cost.** None in formats. A node that becomes slow again soon afterwards causes a second transfer.

**Test.** `sim.TestLeaderWhoseQuorumNeedsASlowNodeTransfersToARecoveringOne`.
