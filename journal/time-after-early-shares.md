# Where the time goes after early shares

## Method

One quiet 32-core EPYC virtual machine without IFMA, with five cores for each node and one disk. The builds alternated, on a new machine for each series, and every history was checked.
Several values are several runs, in order. The new build has [early shares](early-shares.md), [the block interval](block-interval.md), [the log's writes](log-writes.md) and [the larger heap](heap.md); those entries have each change's own gain.

```sh
cuvane-bench run workloads/sustained.json --transport stream --clients 32 --node-cores 5 --rate R --seconds S --node-binary BUILD/cuvane
```

## Between regions

10,000 Solana payments a second for 10 s, at round trips of 30 ms. The stages are exact means of the second run, in ms.

| | c8d825a9 | 70c70e17 | The protocol's limit |
| --- | --- | --- | --- |
| Half | 110, 110, 110 | 86, 86, 86 | 75 and three syncs |
| 99% | 137, 143, 132 | 107, 109, 113 | |
| Last | 242, 253, 252 | 221, 214, 215 | |
| `verify`, with the wait for a block | 6.0 | 1.8 | 0 |
| `reserve` | 33.2 | 32.2 | 30 |
| `sign` | 17.8 | 0.6 | 0 |
| `seal` | 33.0 | 32.2 | 30 |
| `unmask` | 17.3 | 16.6 | 15 |
| `open` | 0.7 | 0.4 | 0 |
| CPU for a payment, µs | 1,104, 1,094, 1,063 | 1,662, 1,647, 1,647 | |

The median is within 15% of five one-way delays, so payments wait for the network, and only [direct rounds](direct-rounds.md) can shorten that. A round that waits for the apply takes 15 ms more, which is the likely cause of the p99.
The shorter interval costs half as much CPU again at this load, which takes the nodes from 43% to 65% of their cores.

## Near saturation

35,000 a second for two minutes, without distance. The nodes use about 80% of their cores.

| | c8d825a9 | 0ff8bb10 |
| --- | --- | --- |
| Half, ms | 51, 34, 37 | 42, 30, 28 |
| 99% | 224, 74, 85 | **610**, 146, 68 |
| 99.9% | 436, 119, 122 | 1,410, 265, 132 |
| Shed; over 2 s | None | 27,155 and 24 in the first run |
| Changes of leader | 23, 2, 13 | 69, 19, 2 |
| CPU for a payment, µs | 599, 584, 581 | 613, 591, 590 |
| Largest node, GiB | 2.1 | 10.2 |
| The cores' wait for the host, s | 26, 2, 17 | 20, 6, 3 |

**The rate at a p99 of 100 ms has not risen.** In a later run, the stages took 6.7 (`verify`), 6.1, 3.5, 5.1, 4.9 and 1.7 ms on average, for a sync of 0.8 and no distance. So the machines are busy, and each needs less work for a payment.

## The heap's size

70c70e17 at the same rate for 60 s, with its default heap and with `GOMEMLIMIT=3GiB`.

| | 3 GiB | Default |
| --- | --- | --- |
| 99%, ms | 366†, 95, 92 | **712**, 64, 80 |
| 99.9% | 683†, 157, 370 | 1,414, 120, 158 |
| Shed | None | 21,499 in the first run |
| CPU for a payment, µs | 592, 586, 580 | 626, 599, 592 |
| Largest node, GiB | 2.4 | 8.0 to 9.2 |

† The cores waited 24 s for the host, against 1 to 7 s in the other runs.

The large heap gains about 20 ms at the p99 once the machine has used that memory before. **Its first run on a new machine shed load in all three series that tried it,** here from 10 to 40 s after the start.
The likely cause is that the host supplies each page at its first use. Nobody has traced that. The default stays for its steady gain, and the stall is a known issue.
The next attempt should populate pages ahead on idle cores, and let the heap grow only into those.
