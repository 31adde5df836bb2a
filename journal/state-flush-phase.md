# Flushes of the shards' databases

## Problem

One state database for each shard cost no CPU, but doubled the p99.9. All databases flushed at the end of a burst, such as the creation of the wallets, and then restarted the same 30 s timer. So 160 flushes on one disk stayed in phase, although the first interval was random.

## Change

Every interval is random, and a node runs one background flush at a time. The two were not measured apart.

## Measurements

Five nodes and the generator on 32 EPYC cores without IFMA. Each cell is the range of three runs that alternated with 6de847a. `peak.json` ran for 15 s, and `sustained.json` for 30 s at 11,000 a second. The second host was contended, so compare only within a pair of rows. Other fixes landed between the pairs.

| Build | Peak p99, ms | Peak p99.9 | Sustained p99 | Sustained p99.9 | Sustained CPU, µs | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 6de847a | 11.0 to 11.2 | 14 to 15 | 26 to 29 | 34 to 44 | 2,070 to 2,080 | 1,351 to 1,387 |
| In phase (ba45deb) | 12.4 to 12.9 | 27 to 34 | 27 to 35 | 60 to 68 | 2,071 to 2,092 | 1,570 to 1,625 |
| 6de847a | 14 to 21 | 18 to 25 | 36 to 75 | 47 to 103 | 1,970 to 2,053 | 1,308 to 1,318 |
| Apart (d3dce79) | 13 to 16 | 16 to 21 | 36 to 115 | 49 to 153 | 1,939 to 2,075 | 1,450 to 1,523 |

The worst sustained run of each of the last two rows waited over 140 CPU seconds for its host. The extra memory remains.
