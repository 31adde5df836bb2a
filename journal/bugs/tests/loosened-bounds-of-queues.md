# Two tests of queues had been loosened

**Found by** a model that compared tests with their earlier versions. **Both are open,** and no fix was tried.

| Original bound | Today | Cause | Expected failure |
| --- | --- | --- | --- |
| One connection may hold 80% of a leaderless node's waiting payments. | 42% | A connection may hold only as much as its node has left, so that another's burst finds room. | `server.TestOneConnectionMayHoldMostOfAnIdleNodesBacklog` |
| A wallet's first 70 payments fill a block of 64. | 43 | One wallet gets a third of the initial window. The rest waits for one payment's latency. | `sim.TestFirstBurstOfAWalletFillsABlock` |

The fixture of the end-to-end fork tests also gained a wait, until the second log has no leader. By reading, that weakens nothing: such a leader rightly tells a returning replica that it was rolled back, and the test then has no fork to check. No test covers that racing case.
