# Admission that follows the queueing delay

## Problem

[Under failures at peak](failures-at-peak.md), the window was several times the work in flight (cause B), timeouts multiplied the load (C), and a 429 came after up to 1.5 s (D).
The aim: a call that cannot be answered in time gets its 429 at once, and an admitted one finishes, also in the first second after the capacity halves.

## What a window buys

A temporary build stepped a fixed window through an overload, 2 s for each size. Five nodes of two cores, 30 ms apart, on a busy machine. One run; only leaders with a backlog count.

| Window | Payments a second at one leader | Latency, ms | Mean input delay, ms | Log write, ms | Round trip, ms |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 128 | 1,197 | 97 | 0.5 | 2.9 | 33 |
| 512 | 3,686 | 130 | 2.3 | 6.3 | 35 |
| 1,024 | 4,982 | 201 | 6.4 | 14 | 37 |
| 2,048 | 7,602 | 246 | 10.5 | 17 | 44 |
| 4,096 | 9,440 | 394 | 14.3 | 26 | 48 |

The measured writes and round trips grow with the window, and the old target was a sum of them. Batches keep raising the rate long after the cores are busy, so a small target would cost throughput.
The input delay varies fivefold between intervals of 100 ms.

## Decision

| Part | Rule | Replaces |
| --- | --- | --- |
| Window | Each completion is replaced by 11 ms / *queueing delay* payments, at most four. The delay is that of the leader's shards, weighted by their calls, or of the third-fastest voter. The window never shrinks below a latency of 220 ms, never grows beyond 1 s, and decays while it is unused. A payment that is stuck while others complete shrinks it by one. | A target of round trips, writes, unmasking and an unexplained rest. It assumed a number of round trips. |
| Admission | A burst may queue 1.6 s less the latency. Unverified calls count, against their own connection. A tenant gets only the rate that others' prompt calls leave. A backlog that has lasted as long as it has to spare, and still grows, may queue 0.1 s. | Three separate tests for an overload, and a recovery period |
| Order | A payment that has waited 250 ms gets two turns of three by its age, while its business holds under a quarter of the window. | Shedding whatever had waited too long |
| Copies | A hedge of an admitted payment is never shed. A call that has waited for a leader counts as admitted, but in an overload it waits at most 100 ms again. Without that bound, such calls took another 0.7 s in the model, or got their 429 after 0.5 s. | |
| Forwarding | A timing wheel wakes only due calls, and a change of leader only its shard's. A step that has failed is repeated after a quarter of the call's age. | A scan and a sort of all calls every 20 ms |
| Background work | `work.SpareCapacity` falls to a sixteenth within 0.2 s of a delay above 5.5 ms, and recovers in 2 s. Checkpoints, the scrubber and the heap's growth follow it. | A threshold for each |

The unverified calls count in admission and not in the window. Their wait is longest in a burst, where a smaller window would only lower the rate.

## In the queueing model

One leader of 6,000 payments a second, with noisy measurements, costs for shedding and verification, and round trips that grow with the load. *Late* are the 429s after admission, and the longest time to one.
The old design is that of 8ee917b8.

| Case; idle latency | Old: late | Old: longest answer; timeouts | New: late | New: longest answer |
| --- | --- | --- | --- | --- |
| First 3 s of twice the capacity; 20 ms | 5,423; 0.9 s | 1.1 s | 7; 41 ms | 1.0 s |
| The same; 280 ms | 9,968; 0.7 s | 1.8 s | 1; 39 ms | 1.2 s |
| 4 s after the capacity halves at 90%; 110 ms | 3,462; 0.8 s | 1.5 s | 109; 31 ms | 1.2 s |
| The same; 280 ms | 5,357; 0.4 s | 1.8 s; **5,668** | 35; 32 ms | 1.2 s |
| A stall of 0.5 s and two thirds of the capacity, at 90%; 110 ms | 2,106; 0.8 s | 1.3 s | 326; 0.3 s | 1.1 s |
| One wallet at three times the capacity, beside 60%; 110 ms | 19,827; 0.5 s | Others: 0.7 s | 2,937; **1.4 s** | Others: 0.6 s |
| 150% for 1 s after idleness; 110 ms | None shed | 1.1 s | **470 of 9,000 shed** on arrival | 0.7 s |

The last two rows are the price. A flood's first 0.3 s are admitted before the capacity is known, and fairness then wins over finishing them. A burst that keeps arriving for a second looks like an overload.

## What failed

| Attempt | Result |
| --- | --- |
| Overdue calls go first, without a bound for one business | A flood delayed the other businesses from 0.4 to 1.7 s, and 17% of their calls were shed. |
| Each tenant's own measured rate decides what it may queue | Tenants with short backlogs lost their state and got a new burst each time. The settled median was 0.7 s. |
| The capacity from Little's law alone | It was four times too high while the window grew, which admitted a flood's whole second. |
| The capacity from completions alone | They lag the window by a latency, so at 280 ms a burst lost half its calls. They now bound the estimate only after 0.2 s and three idle latencies. |
| Overdue after 0.6 or 0.8 s | The settled p99 followed that age, and no 429 came sooner. |
| A window that shrinks only at completions | Behind a slow link, `sim.TestOverloadDeposesNoLeader` failed for 6 of 16 seeds, because stuck payments were replaced. With the shrinking none failed, and the link's queue peaked at 2.2 s, against 10.5 s in the old design. With ordinary rounds 3 seeds still failed, because a full window appended nothing for 500 ms. One start for each shard after 250 ms leaves 1, as in the old design. |

## On real processes

Five nodes of two cores and a generator of six, over streams, on a 32-core virtual machine that ran two such clusters. The old design and the new one alternated, both with ordinary rounds and the earlier placement.
The saturation rate was 15,270 a second, and 9,778 with two operators down. **Each cell is one run.** The cores waited 25 and 28 s for the host in the new design's first two pairs of runs, and 216 and 2 s in the old one's, of which the first includes the ramps.

| Workload | Signed a second in the overload: old, new | Longest answer, s | 99% of the 429s, ms | Longest 429, s |
| --- | --- | --- | --- | --- |
| `double-load`, 2 ms | 15,026, 17,235 | 1.8, 1.7 | 1,417, 78 | 1.9, 1.5 |
| `double-load`, 30 ms | 15,145, 15,711 | **5.5**, 1.6 | 4,163, 103 | 4.9, 1.1 |
| `kill-at-peak`, 2 ms | 11,460, **9,952** | 1.8, 1.6 | 1,478, 372 | 1.9, 1.3 |
| `kill-at-peak`, 30 ms | 11,264, **8,578** | 2.5, 2.0 | 1,818, 1,010 | 2.3, 1.9 |
| `pause-at-peak`, 2 ms | 11,905, 13,041 | 2.1, 1.9 | 1,815, 517 | 2.2, 1.5 |
| `kill-at-half`, 2 ms | 0 and **431** shed, at the return | 0.95, **1.6** | | |

The new design met every target of `double-load` at both distances. **No run met the 100 ms for the longest 429.** The generator also counts the time of an approval, or of a failover, before a shed attempt.
`long-outage --node-cores 1 --rate 5000 --seconds 150 --steal 0.2` no longer collapsed: its longest wait was 1.9 s instead of 38, with 7,619 shed, and the nodes were back after 30 s. That is one run on a busy machine.

With direct rounds and the new placement, `kill-at-peak` at 25,200 a second on a faster, busy machine alternated between the targets above and larger ones:

| Queueing delay; least latency, ms | Shed | Longest answer, s | Longest 429, s | Longest policy edit, s |
| --- | --- | --- | --- | --- |
| 11; 220 | 248, 6,292 | 0.85, 1.46 | 0.24, 1.13 | 0.38, 0.66 |
| 20; 360 | 0, 0 | 0.84, 1.19 | | 0.71, 0.62 |

So the larger targets probably sign more, which would also explain the two low rates above. They were not adopted: in the model a freeze waits as long as a running payment, and its tests allow 0.4 to 0.5 s.


On that machine at 30 ms, with all changes and `--saturation 28000`, one run each:

| Run | Signed a second in the overload | Longest answer, s | 99% of the 429s; longest, s | p99 from 3 s afterwards, ms |
| --- | ---: | ---: | --- | ---: |
| `double-load` at 56,000 a second, c8d825a9 | 19,335 | 16.5 | 9.9; 12.0 | 6,752 |
| The same, now | 38,585 | 1.7 | 0.24; 1.5 | 91 |
| `kill-at-half` at 14,000 a second, now | | 0.91 | None shed | |

The generator lagged by up to 3.6 s in the first run. The load of the others is under twice and under half of the new saturation rate. Base at 20,000 a second was no overload, so **none was measured on Base.**

## The first large heap

A heap that grows to gigabytes takes a page fault for every allocation meanwhile. Beyond 4 s of allocations, it now extends by a quarter for each collection, and only with spare capacity.
Populating pages ahead was not built. The runtime maps its heap as it grows and discards what was there, so only a ballast can reserve addresses, and an [earlier attempt](heap.md) took the CPU that an overload needs.

**This was not run on a new virtual machine,** so the known issue stays until it has been.

## Not built

Catch-up from the log is not paced. By my estimate a follower must read at about three times the log's rate to return at all, which is about what its own CPU allows.
In the long outage the survivors' input delay stayed at 2 to 5 ms during the return. What delayed payments was `unmask`, at 270 to 470 ms instead of 55, while the fork check waited for the lagging replicas.
