# The heap

## Problem

At 50,000/s on five 8-core machines, each node collected garbage every 3.6 s and marked for 55 to 105 ms. That took two cores, and 20 to 75 ms of
assists on the threads that run payments. The first seconds of a run were often the slowest. `hashed-keys.md` describes the benchmark that is used below.

## Page faults: fixed

On these virtual machines, touching new memory cost 2.6 to 4.5 s a gigabyte in huge pages and 0.6 to 0.8 s in small ones. The likely cause is that the guest
returns large free blocks to its host. So a thread that allocated into a new huge page stopped for up to 8 ms. The heap also shrank within seconds of a pause,
and then had to grow again under load.

A background task now populates the heap's next addresses with `MADV_POPULATE_WRITE`, and raises `GOGC` only as far as they reach. The heap shrinks with a time
constant of ten minutes. An idle node populates almost nothing, so tests and local clusters stay small.

| 12 s at 40,000/s from a cold start, alternating | p99 | Resident memory |
| --- | --- | --- |
| Before | 78.8, 78.3 ms | 1.2 GiB |
| After | 75.2, 61.3 ms | 1.6 GiB |

Two pairs are few, and the two parts of the change were not measured apart. In a longer run the old heap reaches the same size.

## What failed

| Attempt | Result |
| --- | --- |
| Start each collection early, at two thirds of a larger goal, so that no assists are needed | 28 to 99 ms of assists against 57 to 108. My explanation is that each of thousands of connections' goroutines pays the minimum assist, whatever the goal. |
| A heap of 5 GiB that was not populated ahead | Two collections in 25 s, but a p99 above 1 s while the heap grew |
| Arrays inside a wallet and its policy, for 3 objects instead of 11 | A collection with 256,000 wallets took 459 ms of CPU instead of 384. The pointers remain, and the objects are larger. |
| One array for a key batch's wallet IDs, and one for its public keys | 320 and 338 ms against 312 and 264 |
| Keep 65,000 wallets decoded and the others as bytes without pointers (`edb3e51`) | See below |
| Reuse payments and their requests through free lists | 0.6 to 1.2 µs less for each payment, and 780 bytes allocated instead of 2,370. Not kept: a signer's worker reads the payload while the ledger may finish the payment, so one missed reference count would sign another payment's bytes. |

The encoded wallets were measured again with a fix that keeps a wallet cached when it gets its address. Each figure is one run.

| Wallets | CPU for each payment | CPU of a collection |
| --- | --- | --- |
| 256,000 | 18.8 to 21.7 µs | 450 to 527 ms |
| 1,024,000 | 34.0 to 28.7 µs | 1,234 to 1,100 ms |

They help only when the wallets do not fit the cache, which takes half a million on one node. I expected the collection to shrink with the decoded wallets,
and do not know why it did not.

## The most that a cheaper collector could gain

A temporary build populated 10 GiB at the start and never collected. It alternated with b7a3382 on five 8-core machines, at 60,000/s for 20 s.

| Build | p50, ms | p99, ms | Median of each second's p99, ms | CPU a payment, µs |
| --- | --- | --- | --- | --- |
| With collections | 83 | 293 | 142 | 394 |
| Without | 71, 62 | 411, 135 | 130, 99 | 375, 372 |

The second run with collections is left out: two nodes led nothing throughout, for a reason that was not found, and the other three shed 8% at a p99 of 899 ms.
A leader marked for 72 to 120 ms every 3.2 s, with 140 to 180 ms of assists. A node that led nothing had under 30 ms of assists.

I expected the collections to be the p99. They add to it, but the nodes are 70 to 80% busy at that rate and miss 100 ms without any.
A larger heap would gain less than this bound and cost gigabytes, so the heap is unchanged.

## Pebble without cgo

Its memtables and block cache are then on the Go heap: 237 MB at 50,000/s, without pointers. The benchmark took 14.8 µs a payment with and without cgo.
They now count towards the soft memory limit.

## Populating ahead took the CPU that an overload needs

With [flow control](flow-control.md) in place, the kernel's zeroing of huge pages was the largest cost in profiles of five nodes on five cores: 45% of their CPU during 5 s of overload,
and 30% in the 3 s after an outage. A rise in load made each node populate up to a gigabyte just then, and a backlog's growth faulted in huge pages itself.

| One run each, on a shared machine | Signed in the overload run | Calls with a 503 | 12 s at 30,000/s on 16 cores: µs; p99, ms |
| --- | ---: | ---: | --- |
| Huge pages, populated ahead | 22,500; 20,100 under `perf` | 17%; 50% | 467; 1,105 |
| Small pages | 67,900 | 0.1% | 359; 121 |
| Small pages, and a heap that grows by 16 MiB/s | 69,000 | 0.6% | |

The heap now grows into small pages, whose faults are short. A task converts them for 5 ms in each 250 ms, which was 1 to 2% of the CPU in later profiles. Where a huge page takes 8 ms,
a gigabyte takes two minutes, so short benchmarks run mostly on small pages. **What huge pages gain in a long run was not measured again.**
