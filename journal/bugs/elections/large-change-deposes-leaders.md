# A large admin change deposed leaders, and never completed at 100 Mbit/s

**Found by** a model that tested the core.

**How it showed.** With uplinks of 100 Mbit/s, `policy apply` of 49,000 payees (2.2 MB) failed after 30 s, and all shards changed leaders. So did a creation of 1,000 wallets.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A new entry of any size shared a connection with all shards' heartbeats. | Appends with a large command or dealing use the bulk connection, as catch-up does. The coordinator marks them, because by size alone a busy shard's payments would follow. |
| A leader that had committed nothing for 1 s counted as unfit, and resigned. Its successor sent the entry again, or dropped it. | Placement waits for an entry above 256 KiB, for 5 µs a byte and at most 10 s. |
| A call ended after 1.8 s whatever its size, and was relayed again after 600 ms. | Both times grow by the same amount. |
| A large reply looked like silence. | Replies above 32 KiB travel in fragments. While those arrive, the call sends no copy, and lasts up to 10 s longer. |
| A retry of an edit in effect was proposed again, and the fifth copy got 429. | A large request that the log has acknowledged is answered after a read barrier. One that is signed again still needs an entry for its receipt. |

**Result,** with real processes, a round trip of 40 ms and BBR, in one or two runs each:

| Uplinks, nodes | `policy apply` | 1,000 wallets | Removal of an admin; unfreeze | Longest payment |
| --- | --- | --- | --- | --- |
| 100 Mbit/s, five | 1.6 to 2.1 s | 2.8 s | 2.0 s; 1.7 s | below 2 s |
| 50 Mbit/s, three | 1.8 s | 1.9 s | 2.2 s; 1.2 s | below 2 s |
| 20 Mbit/s, five | 5.8 s | 10 s | not run | 5.2 s |

The long wait caused [a regression](slow-leader-blocks-its-shard.md), whose fix changed these times.

**Still open.** The shard's payments wait for the transfer. A full uplink also drops packets of the consensus connection, so leaders can still change.
A delay-based window for the bulk connection could prevent that. It was not tried, because it would slow the transfer on links with jitter.

**Cost.** A large entry, and its shard, can wait behind catch-up and Base precomputation. An append that overtakes one on the other connection is rejected and sent again.
A slow leader is replaced up to 10 s later, and a large call gets its 503 as much later. The size of fragments changed within peer protocol 9.

**Tests.** `sim/largechange_test.go`, `server.TestForwardingOverASlowLink` and `ledger.TestRetryOfALargeEditInEffectNeedsNoEntry`.
`sim.TestOverloadedAnswerWaitsForNoSealedPayment` drew its 429 with copies of an edit in effect, and now uses a pending vote.
`sim.TestLargeEditOnALossyUplinkKeepsItsLeader` models the lost packets as stalls, and is expected to fail.

**Later.** `TestLargeEditOnALossyUplinkKeepsItsLeader` is now an ordinary test. The [known issues](../../../docs/known-issues.md) list what is open.
