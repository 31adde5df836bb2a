# Optimizations without a proven gain

## Problem

Several hand-written optimizations had been measured only together with other changes, or before [blocks](tuning-after-blocks.md). Each is code to maintain, so each was removed in turn from 300725e1.

All runs are `sustained.json` at 14,000/s over the stream, with 8 shards and 8 clients on 8 threads of a 32-thread virtual machine. Its other threads were saturated, and the library's
Ed25519 verification took 45 to 61 µs. No run shed a request or violated a promise. µs are summed over five nodes.

## CPU and heap

Three rounds of 15 s, each in another order. In the third, `perf` sampled all builds but the second, and a job of idle priority may have shared the threads.

| Build | µs a payment | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Unchanged | 376, 391, 349 | 26, 28, 53 | 59, 73, 120 |
| The coordinator with a Go map and no prefetching | 392, 395, 351 | 32, 34, 52 | 65, 77, 147 |
| `lib/prefetch` does nothing | 403, 398, 345 | 44, 55, 61 | 92, 115, 139 |
| `GOGC=100`, which disables heap sizing and huge pages | 377, 386, 348 | 28, 29, 52 | 118, 82, 104 |

The rounds differ by more than the builds do, so the shares of call stacks decided. Each profile has about 15,000 samples, which gives a standard error of 0.2 to 0.4 points.

| Share of the nodes' samples | Coordinator | Shards' event loops | Ledger |
| --- | --- | --- | --- |
| Three builds with all prefetching | 7.1, 7.3, 7.2% | 24.3, 23.9, 24.0% | 30.8, 31.0, 30.8% |
| None in the coordinator, in two more runs (348 and 344 µs; p99 89 and 94 ms) | 7.2, 7.5% | 24.2, 24.3% | 30.0, 29.6% |
| None at all | 7.2% | 26.3% | 35.6% |

- **Kept, not proven: the coordinator's prefetching and its table.** The profiles show no gain, and an [earlier trial](cache-misses.md) of prefetching outside the ledger found none either. Against that, the build without them
  had more CPU and a higher p99 in all three rounds. But the generator, whose code is the same, also took 2 to 9% more CPU in those runs, which points to the machine. A gain of 1% is not excluded, and no run favored the deletion.
- **Kept: `lib/prefetch`.** Without it the ledger takes about 5 points more, and p50 and p99 were higher in every round. `lib/hashtable` stays because a Go map cannot be prefetched. It was not measured by itself.
- **Kept: heap sizing and `lib/hugepage`.** They save no CPU, and a node takes 930 MiB instead of 520. The p99 was lower in two rounds of three, and in both [earlier pairs](tuning-after-blocks.md#what-failed) for huge pages alone.

## Storage

Runs of 90 s, with 1.2 million payments each. The first two ran about 25 minutes before the others, and only runs of one pair can be compared.

| Build | µs a payment | p99, ms | p99.9, ms | Bytes on disk a payment |
| --- | ---: | ---: | ---: | ---: |
| Unchanged | 383 | 64 | 121 | 626 |
| No `WritePacer` | 393 | 137 | 416 | 631 |
| No value separation | 338 | 104 | 153 | 624 |
| No `WritePacer` | 342 | 113 | 214 | 625 |

- **Kept: `WritePacer`.** The tail was longer without it in both pairs. That suggests a gain and does not prove one: the second pair has no unchanged build.
- **Kept without proof: value separation.** One short run shows no gain, but the [original gain](storage.md) appeared only between 5 and 16 million payments. Events now leave the state after a minute, so it may be gone.
  A run of that length should decide. `statedb/blob.go` is needed for as long as a store can have blob files, as those of earlier releases do: Pebble panics on a damaged one.
