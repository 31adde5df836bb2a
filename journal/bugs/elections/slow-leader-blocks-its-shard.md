# One slow uplink and a large edit blocked a shard for 8 s

**Found by** a model that tested slow links. It was a regression of [the fix for large changes](large-change-deposes-leaders.md), and was never released.

**How it showed.** With only the leader's uplink at 12 to 20 Mbit/s, an edit of 2.2 MB delayed the shard's payments and freezes by 4 to 8 s.

**Cause.** Placement kept a leader for up to 10 s while it sent a large entry, on the assumption that a successor would be as slow.

**Fix.** A first attempt gets 0.8 s. Heartbeats say that a large entry is pending. A follower that never saw that attempt end
gets the full time if it sends a large entry as the leader within 30 s. So does a leader with an entry of an earlier term,
or with fewer than three responsive followers, which cannot elect a successor without the entry. The election rules are unchanged.

**Result,** with real processes on a busy machine, a round trip of 40 ms, and one or two runs each:

| Uplinks | Longest payment, before | After | `policy apply`, before | After |
| --- | --- | --- | --- | --- |
| The leader's, 20 Mbit/s | 4.9 s | 1.5 s | not run | not run |
| The leader's, 12 Mbit/s | 8.1 s | 1.2 s | not run | not run |
| All, 100 Mbit/s | below 2 s | 1.0 s | 1.6 to 2.1 s | 1.8 s |
| All, 50 Mbit/s, three nodes | below 2 s | 0.6 s | 1.8 s | 2.1 s |
| All, 50 Mbit/s | 2.0 s | 2.2 s | 4.6 s | 7 and 16 s |
| All, 20 Mbit/s | 4.0 s | 4.8 s | 12 s | 9 s |

**Failed attempts.** Asking the successor to campaign at once, although it lacks the entry, showed no gain.
Neither did keeping the leader for 0.5 s after it has applied the entry.

**Cost.** If all uplinks are slow, each large change loses its first attempt, and its retry can be paced: one edit got 429 for 30 s.
A slow successor still blocks the shard, also with another large change within those 30 s.

**Still open.** A model that reviewed the fix measured edits beyond P5's 12 s, in small samples on a busy machine. With equal uplinks, the fix made them slower:

| Edit, all uplinks | Median and longest, before | After |
| --- | --- | --- |
| 2.2 MB, 50 Mbit/s | 4.7 and 19 s | 6.3 and 39 s |
| 4 MiB, 100 Mbit/s | 4.0 and 23 s | 5.5 and 54 s |
| 8 MiB, 100 Mbit/s | 7.9 and 26 s | 17 and 27 s |

An attempt that times out still draws the penalty of 15 s, so its retry gets 429. `server.TestRetryOfAFailedLargeEditDoesNotWaitForItsPenalty` is expected to fail.
Before and after the fix, a cluster's first edit of 8 MiB took 18 to 23 s on unlimited links: a 503 of unknown cause, then that penalty. Later edits took about 1 s.

**Tests.** `sim.TestLargeEditOnOneSlowUplinkDelaysNoPaymentBeyondTwoSeconds`. `sim.TestLargeEditCompletesIfAllLinksAreSlow` replaces a test
that required the only slow node to stay the leader. The two expected failures now use five slow nodes, or only three nodes.

`sim.TestFirstLargeEditKeepsItsLeader` is expected to fail too. In a real run, the leader changed five times during the first edit of 8 MiB.
The test gives that effect by delaying each connection's first large message, as TCP's slow start would. That cause is not confirmed, and no fix was tried.

**Later.** `TestFirstLargeEditKeepsItsLeader` is now an ordinary test. 9da4e71a removed `TestRetryOfAFailedLargeEditDoesNotWaitForItsPenalty`. Its successor is `server.TestRetryOfAFailedLargeEditIsNotShed`.
