# With slow syncs, leaders deposed each other or none was elected

**Found by** a model that tested power loss, slow disks and distance. The limit of 400 ms on a voter's sync was [known](../../recovery.md#limits).

**How it showed.** With syncs of 150 ms on all five nodes, each shard began three terms a second, and most payments stayed unsigned.

| Cause | Fix |
| --- | --- |
| A write of 260 ms counted as a stall, and a write waits for up to two syncs. A stalled replica could not campaign. | The limit grows by twice the peak of recent writes. |
| A leader took any follower that was one entry ahead for a faster disk. | The follower must be ahead for two thirds of the write's age. An equal disk reaches one half. |
| The timers of the candidate and of its voters ran out during the voters' syncs. | The candidate repeats its request every 40 ms, and a voter answers that its vote is pending. Each message resets the other side's timer. |
| A vote expired 400 ms after the first request, which included the sync. | It expires 400 ms after the latest request that it answers. |
| A node reported no disk latency between two writes, so equal nodes took each other's weight. | It keeps the last duration, with a slow decay. |

**Why it is safe.** A voter may be rolled back, forget its vote and vote again in that term. So a vote must stop counting before its voter, after a restart,
first polls its peers, which is 400 ms after the start. Each request now has a token for the candidate's clock, and a durable vote echoes the latest token. The voter
ran after that time, so the vote still expires within 400 ms of the voter's end. Expired votes are dropped before each count. The notice of a pending vote counts
in no quorum. The 400 ms of fork protection are untouched.

**Why failover stays fast.** A candidate stops repeating its request when its answers are 100 ms overdue or its disk stalls, and a stalled voter sends no notice.
No candidacy is extended beyond 2 s. On a fast disk, a stall still takes 260 ms to detect.

**Not used.** A vote lifetime of 3 s would make every start after a reboot wait as long. A timeout that doubles after each failed term needs several terms for each election,
and stays long after unrelated faults. Neither was built. The first attempt let the peak of recent writes decay with each write: the short writes at the end of
one sync erased it, and leaders changed every 4 s. It also built the repeated request from the replica's copy of the log, which trails the library's within one pass. A voter
then refused one request and granted the next, and one of 1,200 simulated runs had no leader for 2 s. The candidate now repeats the library's own request.

**Cost.** One more kind of peer message, in protocol 9. A candidate that cannot win delays its successor by up to 260 ms more. For about 20 syncs after a stall,
the next one takes longer to detect.

**Tests.** Those of `internal/core/replica/latency_test.go`, among them `TestVoteExpiresWhileAnotherIsPending` and `TestEveryVoteRequestNamesTheCandidatesLastEntry`, and `sim.TestSlowClusterKeepsItsLeaderAndSigns`.
Two new random simulations draw round trips up to 300 ms and syncs up to 500 ms: `replica.TestRandomFaultsKeepCommittedEntriesInSlowEnvironments` passed 600 seeds, and
`sim.TestRandomFaultsInSlowClusters` 100. Of 800 new seeds of `sim.TestRandomFaults`, one missed the 2 s before the change and none after it. One ended while a
move was still fetching its checkpoint in chunks of 4 KiB.
