# A rebuild over a link of 2 Mbit/s never finished

**Found by** a model, as a lead. Another reproduced it on real processes.

**How it showed.** A node with eight shards received 103 MB in 420 s for a state of 35 MB, and caught up in none. A leader closed its link every 10 s with `the send queue is full`.

| Cause | Fix |
| --- | --- |
| Until a follower acknowledges its first append, the Raft library repeats that after each heartbeat. That is up to 50 Mbit/s for each shard, also for a voter that has only been down. | A repeated probe has no entries. |
| A new replica replayed the whole log if fewer than three signers were responsive at one moment. After a start their statuses are late, so this also happened on fast links. | It waits for an operator that is connected, for 1 s after the start, and for 5 s if a connection ends meanwhile. |
| Each of eight fetches drew about five copies of its first chunk while [its timeout grew](restore-on-slow-link.md). The second chunks waited behind them beyond the limit of 2 minutes. | A source drops a repeated chunk while its link has that much queued. The timeout grows to 90 s, and the limit is 4 minutes. |

**Failed attempts.** The first fix alone, and the first two, did not finish in 600 s. Waiting 5 s for every absent operator delayed recoveries, and moves just after two operators had failed.

**Result.** Three runs finished in 238 to 317 s, with 53 to 73 MB. Neither 64 shards nor a move was run at that rate.

**What remains.** A build that always replays did not copy 20 MB of log in 400 s, and took 23 s at 10 Mbit/s. Connections timed out and leaders changed meanwhile; the cause was not traced further.
Keeping a silent learner for 30 s did not help then.

Later, an unchanged build replayed 10,000 payments in 145 s with 36 MB, against 6 s and 6 MB at 10 Mbit/s. With 25,000 it was not ready after 240 s.
One cause was that a leader dropped a learner after 1 s of silence. After the next admission it sent the entries again, behind their queued copies.
It now keeps the learner's progress for 10 s. After 1 s that learner blocks no other move or transfer, as before; a longer timeout alone blocked them.
`replica.TestReplayFinishesOverTwoMegabits` models TCP's losses as periodic stalls, and `replica.TestSilentLearnerBlocksNoMoveOrTransfer` covers the moves.

That is only part of the problem. With 10 s, the smaller replay took 79 and 135 s. The larger took 109 s once, and was once not ready after 240 s.
The reports that answer the polls of eight learners take 0.74 Mbit/s without headers, so `replica.TestReportsLeaveMostOfTwoMegabitsToAReplay` is expected to fail.
Polling every 500 ms during a replay gave 73 and 185 s, in one run each. That change was not kept: the link stayed full for 35 s after the logs had arrived, for a reason that was not traced.

**Cost.** A lost probe costs one more round trip. With two operators down, a move in a node's first second waits for its end. Two sources that withhold chunks delay a fetch by 4 minutes instead of 2.

**Tests.** `replica.TestProbesOfASlowFollowerDoNotRepeatTheirEntries`, `sim.TestRebuildWaitsForLateSignersInsteadOfReplayingTheLog`, `checkpoint.TestQueuedChunkIsNotSentAgain`.

**Later.** `TestReportsLeaveMostOfTwoMegabitsToAReplay` is now an ordinary test. The [known issues](../../../docs/known-issues.md) list what is open.
