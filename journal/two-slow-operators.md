# The longest waits beside slow operators

## Problem

[slow-nodes.md](slow-nodes.md) left three things untraced: calls of up to 4.2 s with 15% loss beside a 400 ms delay, a run that shed 84,000 calls with two slow disks,
and the slow first second of each fault.

Figures are single runs on five 8-core virtual machines with two HTTP/1.1 generators. The hosts took 0 to 13% of a node's CPU. A temporary patch logged each slow call's
attempts, and each node's latency, weight and number of led shards every 100 ms.

## Two causes

All rows are 28,000 Solana payments/s, with 15% loss on one operator and a 400 ms delay on another.

| Build | p99, ms | Longest, ms | Over 2 s | Shed |
| --- | --- | --- | --- | --- |
| Before; only one generator reported | 816 | 2,070 | 4 | 854 |
| Change 1 | 635 | 4,180 | 386 | 0 |
| Changes 1 and 2 | 868 | 1,390 | 0 | 0 |

**1. Payments that only waited filled the admission window.** Without a fourth prompt operator, each payment waits for clearing, for up to 400 ms. A leader's window held about
3,000 calls, and 9,300/s for 450 ms are 4,200. So a healthy leader that was 38% idle queued calls, and then shed them. The window now grows by the cost of the payments that wait for
plain mask shares, by at most 400 ms for each core.

| Option | Why not, by reasoning |
| --- | --- |
| Add the measured wait for mask shares to the window | An overload lengthens that wait, which would enlarge the window. |
| Add 400 ms while two operators are unfit | Clearing is often quick, and five times as many payments would then compete for the CPU. |
| Do not wait for slow operators | The wait is what keeps a fork from opening payments. |

Two disks at 20 IOPS then shed nothing, with a longest wait of 969 ms. The same mechanism would explain the 84,000 shed calls, but that run was not reproduced.

**2. The generator stopped hedging.** The longest calls all began in the fault's first second, and went to the delayed node, which had been their leader. Its 500 saved hedges ran out.
Each other call stayed with that node for 3 s; the generator opens eight connections at a time, and each then takes at least 0.8 s. After a 503, some were sent to the same node again, for
another 0.9 s. The SDK does neither: a hedge that is answered earns eight more, and a round asks each node once. The generator now does the same. **This changes the client, and not the nodes.**
A client that stays with a degraded node can still wait over 2 s.

## Wrong guesses

- **I suspected the degraded nodes' leader hints.** None of the sampled slow calls went to a degraded node as its leader after the fault's first second.
- **I blamed the twice-a-second plan for the slow onset.** An unfit leader does not wait for it. With a disk at 100 IOPS, its writes took 27, 73, 148 and 153 ms in four
  successive intervals, and it led nothing in the fifth. At 15% loss it took five intervals. Acting on one or two samples would evict a leader for every pause of its host, so this was left.

## One fault

Over whole runs, one slow disk, half the cores or 5% loss raised p99 by at most 36% on Solana at 45,000/s, and 41% on Base at 16,000/s.
[performance.md](../docs/performance.md) has the table. Two runs with a fault were quicker than those without, so the hosts' noise is as large as the effect.

A silent power loss gave a longest wait of 529 ms in one run, and **1,090 ms** in another, against a goal of 750. In that run one node won all five elections. It led 12 of 32 shards and
slowed down, and balancing took 2.3 s to move three of them. Why it won them all is not known. The Base run was stopped before its report.

On real processes, a node that had just been cut off answered 503 after 421 ms, and then in 8 ms.

## Wide area

On one shared machine with a load average of 17 to 28, `wide-area.json` had p50 225 and p99 263 ms, against an aim of 250. Its first two seconds had a p99 above 400 ms, but hold only
about 0.2% of the run's calls above 250 ms. 0.75% of all calls took over 280 ms. The workload's duplicates are 0.5%, and most of them are forwarded, which takes a fourth round trip. Nothing was changed.

With the five nodes and the generator on one 8-core machine, p99 was 256, 272, 291 and 312 ms on four hosts. 3908c69 had 306, 316 and 497 ms on three others, so the builds were not compared on the same hosts.
