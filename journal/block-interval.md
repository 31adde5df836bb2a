# The block interval follows utilization

## Problem

`peak.json` had a median of 14 ms on 32 cores of which 9 were busy. The interval was 10 ms once 1.5 payments ran at a time, which at 3,000/s is always.
That cost 5 ms for blocks of 1.8 payments. Each of about twenty tasks also waited up to 300 µs for a second worker.

Unless noted, a table's rows are variants that took turns within one run on a quiet 32-core EPYC without IFMA, each for at least three periods of 1 or 2 s, with 6,000 wallets and
the history checked. A cell is the median of those seconds' percentiles, in ms. Five nodes of six threads share one virtual disk.

## Which interval is best

| Interval | 3,000/s: p50, CPU µs, workers busy | 20,000/s | 45,000/s |
| --- | --- | --- | --- |
| 10 ms | 14.9, 2,805, 17% | 21.4, 875, 43% | 61.6, 534, 85% |
| 5 ms | | 18.1, 1,007, 55% | 60.8, 538, 88% |
| 2.5 ms | | 16.8, 1,048, 60% | 68.1, 538, 90% |
| None | 9.0, 3,927, 23% | 17.1, 1,101, 67% | 73.3, 553, 92% |

So no interval is best while under half of the workers are busy, and 10 ms from about four fifths. A missing interval costs only 4% of the CPU near saturation,
because each task takes all that has collected. That makes a slow controller safe for a burst.

## Design

The interval rises linearly from 0 at a utilization of 50% to 10 ms at 80%. Utilization is a moving average, over 320 ms, of the highest of:

- the fraction of cores with an active worker, on the busiest responsive node. Each node reports its own in its status, because it applies every leader's entries.
- a quorum's log write time, divided by 4 ms.
- 1 while payments wait for the window. That covers resources that nothing measures, such as a link.

The table gives the loop a gain of about 0.8, so it settles although reports are 100 ms old. A command after a pause never waits. At 10 ms the nodes' blocks coincide as before.

| Option | Why not |
| --- | --- |
| The process's CPU time | A collection fills all idle cores, which would lengthen the interval for a light load. It also misses cores that another process takes. |
| The time until a shard has processed an input | It grows with the block, so the feedback is positive. |
| The disk's busy time | A group commit keeps any disk busy. |
| A fraction of the round trip | Between regions every millisecond counts against 100. |

## Waking workers

| Wait before a further worker; `peak.json` without an interval | p50 | p99 | CPU µs |
| --- | ---: | ---: | ---: |
| 300 µs | 7.8 | 10.8 | 4,112 |
| 30 µs | 6.8 | 9.9 | 4,414 |
| None | 6.5 | 9.2 | 4,520 |

At 20,000/s a wait of 30 µs cost 4% more CPU and gained nothing. So half of the cores take tasks at once, and the others after 300 µs. That needs no measurement of the load.
By itself it took the median from 6.8 to 5.9 ms, as waking all at once did. An idle node takes 0.16 cores instead of 0.14. All variants of that run had a p99 near 14 ms, which was not traced.

## Polling the network

A worker that yields stays runnable, and Go polls sockets only on a processor without a runnable goroutine, or once in 10 ms. A busy worker now waits for a byte from a pipe every 200 µs.
On a busy host the median fell from 56 to 40 ms with one core a node (4,500/s), and from 34 to 32 with two (11,000/s). The seconds' ranges overlap in both. With six threads it changed nothing:
64 against 62 ms at 45,000/s.

## Result

`peak.json` for 10 s, with 40,000 wallets and one generator, alternating. The new build also has [the log's changes](log-writes.md) and [early shares](early-shares.md).

| Pair | c8d825a9: p50, p99, CPU µs | New | Ratios |
| --- | --- | --- | --- |
| 1, while the host took 3% of the CPU | 17.5, 28.7, 2,785 | 7.6, 18.8, 4,083 | 0.43, 0.65 |
| 2 | 14.9, 22.2, 2,644 | 6.2, 11.8, 4,286 | 0.41, 0.53 |
| 3 | 15.0, 22.2, 2,640 | 5.7, 8.7, 4,338 | 0.38, 0.39 |

**The target of 0.4 was met in one pair of three.** Each figure includes 0.8 ms by which the generator sends late. The price is 60% more CPU for a payment at this load, or 2.8 cores a node instead of 1.7.

With and without this entry's and the log's changes, in one build, with five cores for each node:

| Load | Without: p50, p99, CPU µs | With |
| --- | --- | --- |
| 14,000/s, round trips of 2 ms | 26.8, 41, 1,251 | 23.9, 45, 1,396 |
| 32,000/s, round trips of 2 ms | 58, 89, 713 | 52, 110, 713 |
| 43,000/s, near saturation | 57, 90, 524 | 44, 80, 517 |
| Base, 15,000/s | 30.6, 42, 1,311 | 27.0, 45, 1,333 |

At 32,000/s the seconds' medians ranged from 33 to 139 ms. The run at 43,000/s stalled once for 1.5 s, while two dropped variants had their turns.

The next runs used 16 cores of a busy host, so only large differences count.

| Case | c8d825a9: p50, p99 | New |
| --- | --- | --- |
| `peak.json`, with each node's writes capped at 3,000 a second | 19.6, 56; 17.7, 57; 16.7, 50 | 13.7, 51; 13.2, 52; 13.1, 59 |
| From 100/s to 16,000/s: the first second | 43, 87; 35, 74; 73, 149 | 37, 60; 36, 64; 35, 66 |
| 7,000/s while each node is stopped half of the time; the worst second | 45, 101 | 38, 66 |

After the burst's first second the interval was 8 to 9 ms, and it was zero within a second of its end.

**A capped disk still stalls.** The cap was a cgroup's, which admits 300 writes and then none for the rest of 100 ms. The interval varied from 1 to 10 ms, and hardly matters there:
even with blocks of 10 ms, some payment needs a sync at almost any moment. Spacing the syncs themselves avoids the stalls:

| Least time between two commits, under that cap on the quiet machine | p50 | p99 | Operations a second |
| --- | ---: | ---: | ---: |
| None, with blocks of 10 ms and two syncs as before | 16.9 | 52 | 2,974 |
| None | 14.2 | 57 | 3,071 |
| 1.3 ms | 7.3 | 9.8 | 2,561 |
| 1.6 ms | 7.8 | 11.4 | 2,285 |

**That is not built, and is the next step.** The spacing must come from a setting, or from an estimate of the cap that other causes of stalls do not raise.
Tying it to the block interval would need lasting stalls to keep that interval up.

At 5,000/s over links of 10 Mbit/s and 30 ms, the median was 107 ms with the changes and 112 without. The worst second had a p99 of 309 ms without an interval, against 161.

## Every queue of a hop

A build with a timer on each queue ran with five cores a node and round trips of 2 ms. These are means in ms, before and after.

| Wait | In one commit | 14,000/s | 32,000/s |
| --- | ---: | --- | --- |
| A shard's input, until it is processed | 3 | 0.34, 0.24 | 0.84, 0.78 |
| The flush, in the task queue | 2 | 0.16, 0.11 | 0.41, 0.35 |
| A link's writer, until it runs | 2 | 0.19, 0.17 | 0.56, 0.55 |
| From that writer to the peer's reader, of which the link takes 1 | 2 | 1.60, 1.59 | 2.85, 2.30 |
| A record, until its group starts; includes another flush | 1 | 0.55, 0.51 | 1.79, 1.27 |
| The group commit | 1 | 0.75, 0.58 | 1.12, 0.81 |
| Sum | | 6.2, 5.6 | 13.1, 10.8 |
| `reserve` | | 6.2, 5.4 | 16.4, 12.4 |

**No queue dominates, and the waits are not removed.** A commit is about eleven waits for a core, each of which grows with the utilization. Each attempt below shortens one, and costs CPU that lengthens the others.
They ran at 12,000/s on two cores of a busy host. The seconds' medians range from 29 to 57 ms, so none of the differences is established.

| Attempt | p50 | `reserve` | CPU µs |
| --- | ---: | ---: | ---: |
| None | 39 | 8.0 | 731 |
| Syncs do not wait for the flush | 41 | 8.5 | 742 |
| A task flushes at once if the last flush is 300 µs old | 39 | 9.0 | 768 |
| Such a flush goes to the queue's front | 35 | 8.0 | 747 |
| A worker yields after every task | 37 | 8.1 | 752 |
| One more thread than workers; two more | 34; 35 | 7.9; 7.3 | 803; 823 |

One more thread deserves a longer trial. With five cores it gave a median of 21 against 24 ms at 14,000/s, and 44 against 52 at 32,000/s, but 62 against 44 at 43,000/s.

## What failed at 3,000/s

| Attempt | Result |
| --- | --- |
| Writing to peers from the flush, without a hand-off | p50 6.8 against 6.8 ms |
| Yielding after the flush | 6.7 against 6.8 ms |
| An interval of 1 ms | 7.5 against 6.8 ms, for 2% less CPU |
