# One planner for leaders and replicas

## Problem

Health, weight, the balance of leaders and the moves of replicas each reacted to latency or to the others' moves. Under overload, whoever had the longest queue counted as slow and gave all its shards to nodes that were as busy.
Without any fault, leaders changed up to 34 times in 20 s, and replicas moved toward slow machines. [failures-at-peak.md](failures-at-peak.md#causes) has these as causes A, E and F.

## Design

`core/placement/doc.go` states the rules. The plan reads three inputs, and no latency under load.

| Input | Measurement | Not chosen, by reasoning unless a number is given |
| --- | --- | --- |
| A shard's load | The payments offered to its leader, shed ones included. Base counts three times. Followers keep a copy. | Admitted requests fall when the leader is overloaded, and restarted at zero after its failure. |
| Capacity | Cores × 24,000 × the share of CPU that is not lost. Full saturation corrects it, to no less than 40%. | Load over utilization: blocks shrink at a light load, so a node that leads little would look weak and get less. A timed probe varies with the sibling thread. |
| Lost CPU | A 4 ms timer that is late although the process's CPU time has not advanced, or workers that are busy for longer than that time | A late tick alone also shows the node's own load. The kernel's run-queue time misses a stopped process. |
| Delay | 1.5 round trips to the farthest of the nearest four operators, the idle disk, packet loss and lost CPU. A value counts once it has lasted 5 s, or 0.4 s for lost CPU, and is forgotten over 10 s. | The mean round trip includes queueing. |

**One score.** A first sketch added a queueing curve to the delay, and minimized latency. No curve fitted: a flat one left a returned node idle at half load, and a steep one gave shards to a distant node.
So delay is a *floor* under the utilization instead. A distant node counts as 82% busy, and leads only what would take the others beyond that.

**Health remains,** as the detector of failures. It now subtracts five times the node's own queueing, and its uploads. It reports the latency without that subtraction, which removes cause E.

**False reports.** No capacity or delay counts as better than the third-best operator's, so three operators share the leadership, as before. A leader can still attract shards by understating their load, as before.
A liar can delay its echoes, so the fourth operator's round trip counts for at most twice the third's.

## The simulation of the planner

`go test ./internal/core/placement -run Hundred -seeds 3 -steady-time 10m -v`, with 64 shards, the largest business at 9% of the load, and a tenth of the nodes at two thirds of their capacity.
Each report is up to 5% wrong, and a node plans from statuses up to 0.5 s old. Moves take no time, and the estimator is not in the loop. The floor's limit was then 75%.

| Nodes | Transfers | Replica moves | Settled after, s | Busiest node before | After | Lower bound |
| ---: | --- | --- | --- | --- | --- | --- |
| 5 | 6 to 8 | 0 | 1 to 6 | 1.24 to 1.35 | 0.90 to 0.91 | 0.89 |
| 10 | 27 to 36 | 5 to 15 | 18 to 42 | 1.06 to 1.60 | 0.83 to 0.90 | 0.79 |
| 20 | 27 to 37 | 36 to 51 | 18 to 38 | 1.16 to 1.21 | 0.79 to 0.86 | 0.69 to 0.74 |
| 40 | 22 to 25 | 60 to 71 | 12 to 27 | 0.85 to 1.52 | 0.71 to 0.72 | 0.71 to 0.72 |
| 100 | 12 to 34 | 75 to 119 | 11 to 21 | 0.71 to 0.73 | 0.68 to 0.69 | 0.67 to 0.69 |

Nothing moved in the ten minutes after any of these. **With 100 nodes the moves gain almost nothing,** because the largest shard's leader is the limit either way. They clear its group of other shards.

## Real processes

Two cores for each node, and `cuvane-bench run workloads/stress/NAME.json --transport stream --clients 16`. The release saturates this machine at 28,666 Solana payments a second. Its other cores were overloaded throughout.
The new builds also have direct rounds, so only the counts of moves are this change's own. No run of a new build broke P1 to P4.

| Workload, rate, round trip | Build | Changes of leader; most of a shard | Longest wait, ms | Shed |
| --- | --- | --- | --- | --- |
| `steady` for 100 s, 12,000/s, 30 ms | New | 0 | 321 | 0 |
| `slow-node`, 14,000/s, 2 ms, alternating | Release | 20, 7, 8; 2 | 261, 249, 226 | 0 |
| | New | 6, 6, 6; 1 | 193, 232, 187 | 0 |
| `kill-at-half`, 14,000/s, 2 ms | Release | 23; 2 | 662 | 0 |
| | New | 22; 2 | 770 | 0 |
| `kill-at-half`, 12,000/s, 2 ms | New | 25; 2 | 951 | 0 |
| `partition-at-half`, 12,000/s, 2 ms | New | 30; 2 | 681 | 0 |
| `pause-at-half`, 12,000/s, 30 ms | New | 29; 2 | **1,252** | 0 |
| `kill-at-half` on Base, 4,800/s, 30 ms | New | 22; 2 | 901 | 0 |
| `many-nodes` with ten nodes of one core, 10,000/s | New | **12**; 2, and no replica move | 249 | 0 |

Rows with one figure are single runs, and those without a pair are of builds during the work. The first of them, without direct rounds, waited 13.7 s in `pause-at-half` at 14,000/s and 30 ms, while its generator lagged by 1.3 s.
In `slow-node` the new build moved all six shards within 0.5 s. Its p99 then rose 1.12, **2.05** and 1.33 times, against 1.83, 1.06 and 1.82 for the release. In the worse run the highest seconds came 6 to 9 s after the move.
The longest waits that were traced are in the signing of direct rounds and in the fork check, which waits for a returned node that lags.

On a slower machine, 14,000 a second was near saturation. Three alternating runs of each build, with a heap limit of 2 GiB:

| | Release | New |
| --- | --- | --- |
| `pause-at-half` at 30 ms: changes of leader | 186, 34, 47 | 22, 24, 21 |
| Most of a shard | 10, 5, 6 | 2, 2, 2 |
| Longest wait, s | 29.2, 2.6, 1.9 | **2.2**, 1.9, 1.5 |
| Shed | 20,734, 37,801, 0 | **61,109, 63,485, 33,030** |
| `slow-node`: changes of leader | 22, 16, 15 | 7, 13, 9 |
| p99 after the fault, ms | 418, 272, 266 | 315, **717**, 198 |

Why the new build shed more was not traced. In `slow-node` it gave up its shards only in steps, so the floor's limit rose from 75 to 82%. That series was not repeated.
Ten minutes of steady load, twenty nodes and a replica move under load were **not measured** on real processes.

## Failover

Simulated at round trips of 70 ms, with ordinary rounds. The first figures are the longest waits of 120 to 600 seeds.

| Change, each added to those above | A leader with a bad link, one operator down: median, worst | Two slow leaders in a row: median |
| --- | --- | --- |
| A slow leader resigns before its first commit, and followers campaign when its status says so | 1.67 s, 2.11 s | |
| Three followers that see its link slow down elect another, by each latest status | 1.62 s, 2.07 s | |
| That verdict lasts 1 s, and is sent at once | 1.52 s, 1.80 s | |
| The three fixes below | 1.47 s, 1.70 s | 1.98 s |
| One large sample suffices, and a vote names the voter's last index | 1.40 s, 1.70 s | 1.77 s |

- A replica that had refused its vote still began its own pending campaign, and deposed the winner. That cost 0.5 s.
- Replicas waited 60 ms for the turn of each dead operator.
- A new leader's first probe failed at every follower that lacked its last entry, which cost a round trip.

Shards with one first leader now have four orders of successors. Before, all shards of two killed nodes went to the third.

**Direct rounds bring the bad link's miss back.** With ordinary rounds, 600 seeds passed. With direct ones, 15 were late before the last row and 9 after it, by up to 0.5 s. In two traced seeds the new leader came within 0.6 s,
and a round with the slow ex-leader as a signer then took 1.7 s. Ranking a signer behind slow links last did not help: 15 late seeds.

**Still late.** Two slow leaders in a row exceed 2 s in 6 of 48 runs, with both kinds of round. In those traced, a follower granted a pre-vote, then took more of the slow leader's entries, and refused the vote.
Five leaders that are cut off in turn take 2.7 s. Each costs a timeout of 200 ms and three round trips, so only a timeout near one round trip would help.

## Wrong guesses

- **A threshold for moves does not end them.** A placement that came to rest just below it was tipped over by noise up to a minute later, in 6 of 15 simulated runs. For 20 s after a change the margin is now lower, so it comes to rest further away.
- **A utilization of 0.92 is not saturation.** Three survivors reached it at two thirds of their capacity, and one then reported half of its real capacity. The threshold is 0.97.
- **A healthy, busy node shows 10 to 20% of lost CPU** on this machine. Only the part beyond 25% counts as delay.
- **Uploads and jitter outlasted the 5 s minimum,** and moved leaders in five simulation tests. The delay is not sampled during either.
- **Forgetting a shard's changes after five minutes** let the return from a long outage move it a third time. They are kept for 30 minutes, so a longer outage still can.
