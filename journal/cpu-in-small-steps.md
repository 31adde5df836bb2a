# Less CPU and fewer bytes, in small steps

The targets against c8d825a9 were 0.65 of its CPU for a Solana payment, twice its rate at a p99 of 100 ms, half of its disk writes, and 1.5 times its rate of single HTTP calls. **All are missed.**
Below saturation the median fell by a quarter to a half, Base's p99 fell, saturation rose by a tenth, and the disk writes fell by 18%. The CPU at a fixed rate did not fall.

## Against c8d825a9

One 32-core EPYC virtual machine without IFMA, with five cores for each node. The builds alternated, and several values are several runs, in order. The new build is 8e4580c10 in the first table's `sustained`, and 62c01c14a otherwise. It has all changes since the release, not only those below.

```sh
cuvane-bench run workloads/NAME.json --transport stream --clients 32 --node-cores 5 --rate R --seconds S --node-binary BUILD/cuvane
```

**The host was busy at first.** Its cores waited 259, 103 and 66 s in the release's runs of `sustained` and 253, 47 and 16 s in the new build's, which favours the new build. In the other runs they waited 30, 75 and 145 s against 101, 38 and 66.

| Workload, rate, seconds | | c8d825a9 | New |
| --- | --- | --- | --- |
| `sustained`, 35,000, 15 | p50, ms | 247, 105, 72 | 81, 45, 34 |
| | p99, ms | 1,929, 278, 134 | 1,026, 181, 158 |
| | Shed | 99,167, 0, 0 | 14,231, 0, 0 |
| | Violations of P5 | 4,810, 0, 0 | None |
| | CPU for a payment, µs | 656, 577, 584 | 586, 600, 598 |
| `sustained`, 56,000, 8 | Signed a second | 21,966, 39,943, 41,352 | 27,995, 41,897, 53,407 |
| | Violations of P5 | None | **117**, 0, 0 |
| | CPU for a payment, µs | 690, 531, 516 | 612, 513, 429 |
| `base-sustained`, 18,000, 10 | p50, ms | 85, 99, 112 | 85, 46, 51 |
| | p99, ms | 642, 260, 302 | 262, 178, 141 |
| | CPU for a payment, µs | 1,112, 1,067, 1,057 | 1,081, 1,117, 1,125 |
| `one-business`, 24,000, 10 | p50, ms | 46, 42, 209 | 42, 26, 39 |
| | p99, ms | 160, 142, 566 | 146, 138, 140 |
| | CPU for a payment, µs | 539, 536, 563 | 568, 571, 572 |

Later the host was quiet: its cores waited 18, 2 and 1 s against 1 s in each run.

| `sustained`: rate, seconds | | c8d825a9 | New |
| --- | --- | --- | --- |
| 56,000, 8 | Signed a second | 40,556, 45,434, 48,045 | 47,987, 50,098, 50,614 |
| | Violations of P5 | 107, 0, 0 | None |
| | CPU for a payment, µs | 518, 491, 475 | 477, 458, 454 |
| 25,000, 10, `--transport http1` | p50, ms | 35, 26, 25 | 18, 18, 19 |
| | p99, ms | 181, 87, 60 | 68, 76, 74 |
| | CPU for a payment, µs | 769, 735, 727 | 763, 769, 778 |

With IFMA and two cores for each node, `sustained` at 20,000 a second for 25, 25, 25 and 20 s keeps the cores 80% busy. **There the p99 is worse in all four pairs.** Its worst seconds are those of collections, which mark for 240 to 280 ms. The cause of the difference was not found.

| | c8d825a9 | 8e4580c10 |
| --- | --- | --- |
| p50, ms | 56, 59, 50, 64 | 47, 40, 36, 43 |
| p99, ms | 187, 186, 135, 236 | 348, 245, 190, 261 |
| CPU for a payment, µs | 404, 411, 396, 404 | 431, 427, 405, 425 |
| A node's `write_bytes` for a payment | 1,789, 1,777, 1,825, 1,751 | 1,403, 1,487, 1,549, 1,425 |
| Growth of its `data_dir` for a payment, bytes | 958, 957, 960, 948 | 815, 817, 817, 821 |

## Each change

| Change | Without | With |
| --- | --- | --- |
| A payment in the log omits what it shares with an earlier one, and a seal has 8 bytes of its digest (80736e982). Bytes for a payment, calculated | 360 | 290 |
| A commitment carries its x coordinates, and those of agents' keys are cached, which saves square roots (42f037fb3). Decoding commitments with IFMA, µs a payment. Peers send about 540 bytes more for a payment. | 10.9 | 4.0 |
| A leader that is busier than its followers leaves the shares to them (cd4e11fee). p99 in ms of `one-business` at 12,500 a second on two cores each | 188, 175 | 121, 88 |
| Its CPU for a payment, µs | 432, 449 | 483, 481 |
| A reserve of 128 Base nonces for each distant signer set, and a pool that starts with the node (bfb9292f4). p99 in ms of the first second, at 2,500 a second and round trips of 30 ms | 184 | 122 |
| Followers verify previews of records ahead of the log. That and nonce generation yield to other tasks for up to 50 ms (4891065e7). p50 in ms at 42,000 a second without IFMA | 77, 40, 39 | 46, 37, 36 |
| Its p99 | 929, 172, 178 | 184, 160, 143 |
| Its p99 on two cores each, with IFMA | 166, 162 | 164, 177, 162 |

## What did not help

| Attempt | Result |
| --- | --- |
| Profile-guided optimization | 399 and 393 µs against 394 and 399. |
| Wallets in slabs | Marking 40,000 wallets took 37 instead of 45 ms, which is 5% of a collection. It waits for cache misses. |
| Two more round trips for a running signer before a Close (2dea8fae3) | At 11,000 a second and 30 ms, the p99 was 119 and 111 ms against 119, 92 and 92. A leader with a bad link failed its test in 2 of 600 seeds. |
| Evictions, table writes and the check of log segments yield to queued tasks | In one pair of 88 s at 19,000 a second, the p99 was 558 ms against 218, and 2,653 payments were shed. |
| [Each wallet's highest request ID](dense-filters.md#reverted-each-wallets-highest-id) | No index reads, but a key collision goes undetected. |

## Where the time goes

The stages of the third pair at 35,000 a second, in ms. The new build's nodes compute for 81% of the time.

| Stage | c8d825a9: half | 90% | 99% | New: half | 90% | 99% |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `verify`, with the wait for a block | 9.5 | 18.9 | 36 | 6.8 | 16.2 | 53 |
| `reserve` | 14.5 | 19.8 | 33 | 7.4 | 16.2 | 32 |
| `sign` | 11.9 | 19.6 | 35 | 2.2 | 9.0 | 35 |
| `seal` | 14.7 | 20.1 | 34 | 6.3 | 15.9 | 30 |
| `unmask` | 14.3 | 20.3 | 34 | 6.1 | 15.6 | 32 |
| `open` | 3.6 | 8.4 | 17 | 1.7 | 3.9 | 13 |
| One sync of the log | 2.2 | 6.1 | 10 | 0.6 | 2.4 | 8 |
| The payment in the node | 66 | 93 | 139 | 31 | 57 | 148 |

Without distance, the limit is three syncs and under 1 ms of computation, so about 3 ms. The rest is the wait for a core. The last payments are those of a collection: at 42,000 a second, a second without one has a p99 of 50 to 60 ms, and a second with one 150 to 200.

The CPU of five nodes before these changes, with IFMA at 22,000 a second, was 375 µs for a Solana payment. The kernel's 58 µs, the allocator's 17 and SHA-256's 14 are part of these rows.

| Part | µs |
| --- | ---: |
| The shards' passes, of which applying entries takes 40 | 79 |
| Shares, nonces and masks | 82 |
| Verifying agents' signatures: on arrival, and in followers | 22, 23 |
| Preparing entries | 41 |
| HTTP streams | 24 |
| Peer links | 18 |
| Opening signatures | 14 |
| The log; the state database | 12, 12 |
| Collections; converting to huge pages | 10, 10 |
| Other | 28 |

In a run of 90 s, evictions and indexes add 25 µs. Base takes 841 µs at 10,000 a second: 175 in the kernel, 150 in sessions, 73 in preparation, 48 for records and 33 for the supply.

## What stands in the way

- **Curve arithmetic** takes 290 of 600 µs without IFMA. That is the limit unless a verification is dropped, and 0.65 of the release would leave 90 µs for the other 310. The largest other part, the shards' passes, is a fifth with IFMA.
- **Collections set the p99.** A payment allocates 22 KB on five nodes, of which no site has a third, and one collection marks for about 110 ms of CPU.
- **Blocks shrink when cores are free,** so saved CPU becomes latency: the new build made 52,000 syncs where the release made 23,000.
- **Disk writes** are 1.8 times the growth of `data_dir`. Only the entries were shortened.
- **A single HTTP/1.1 call** takes 75 µs in the API, against 24 on a stream. That path is unchanged, as are Base's peer bytes, which are mostly the supply's.
