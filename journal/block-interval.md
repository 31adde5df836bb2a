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
