# At round trips of 200 ms, a change of leader delayed payments beyond 2 s

**Found by** a model that reran the case of [a distant quorum](no-leader-at-long-round-trips.md) on real processes.

**How it showed.** Three operators were 20 ms apart, and two were 220 ms from them. After one of the three was killed, the slowest payment took up to 2.6 s.

| Cause | Fix |
| --- | --- |
| The slow payments were not those of the failover. About 15 s later the distant nodes' weights had recovered, and they got shards to even out a load of 20 payments a second. A Base payment that a transfer interrupts runs its round twice. | Beyond 150 ms, only a node that is slow or leads over 1,000 requests a second transfers for balance. |
| A follower waited [2.5 round trips](leaders-change-under-bbr.md) for a silent leader. Its pre-vote takes one more, and any message of the leader ends that, so it allowed for a longer stall than the leader does. This was a regression. | A follower subtracts that round trip, up to 400 ms. The leader's quorum check, which BBR had failed, keeps 2.5. |
| A shard handled a closed connection before the messages of the same pass. The last heartbeat of a killed leader then renewed its lease, and the election waited for the timeout. | The disconnect is queued behind the messages. |

**Results.** On real processes at a load average near 100, the slowest payment of twelve runs took 1.5 to 2.1 s before, with a median of 1.7 s. Afterwards no leader moved after the failover, and it took 1.0 to 1.8 s in eleven
runs and 2.2 s in one, with a median of 1.2 s. These are the median and the maximum of the slowest Solana payment in 40 simulated runs at 200 ms:

| Fault | Before | After |
| --- | --- | --- |
| The leader is cut off. | 2.01 and 2.11 s | 1.87 and 1.94 s |
| The leader is killed. | 1.57 and 2.12 s | 1.57 and 1.76 s |

With BBR, 20 payments a second began no term in 40 s at 300 ms with five, four and three operators, nor in two runs at 900 ms. The earlier build began over 20 in each of two at 900 ms.
At 500 ms, four runs of each at the same time began 0, 0, 0 and 1 with the fix, and 0, 0, 4 and 22 without it. Three of four other runs with the fix began 9 to over 30, on a machine
that was short of CPU. Those changes were not traced.

**Why it is safe.** The vote lifetime and the 400 ms of the fork rule are unchanged. No safety argument uses a follower's timeout or the placement.

**Cost.** Beyond 150 ms, lightly loaded nodes lead unequal numbers of shards, and a restarted node may lead none.

**What remains.** A Base payment takes a round trip more for each round, so one that a failover interrupts takes up to 2.4 s at 200 ms in the simulation, and 1.8 s at 150 ms.

**Tests.** `placement.TestOnlyABusyOrSlowNodeTransfersToDistantSuccessors`, `sim.TestSilentLeaderDelaysNoPaymentBeyondTheLimitAtLongRoundTrips`, `sim.TestHeartbeatBeforeADisconnectDoesNotRenewTheLeadersLease`.
`sim.TestSilentLeaderDelaysNoBasePaymentBeyondTheLimitAtLongRoundTrips` is expected to fail.
