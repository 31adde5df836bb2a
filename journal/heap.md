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

# A larger heap, and less to mark

## Problem

The heap grew by 4 s of allocations, and a collection marked for 100 ms or more. So a node marked for 2.6% of the time, in which every stage is slower.
In an earlier profile of c8d825a9 at 73 to 83% utilization, most of the slowest 1% of payments arrived then. With 400,000 wallets a collection took a second.

**Method.** `cuvane-bench` with streams and `GODEBUG=gctrace=1`. *Marking* is the collections' wall time over that of the run, averaged over the five nodes.
Percentiles include the first second. µs and KB are per payment, over five nodes. Each run's history was checked. Three had violations: the two under steal, and the first with 400,000 wallets.
Those that I read, of the latter, were waits above 2 s (P5).

- **A:** a 32-core EPYC virtual machine without IFMA, with 5 cores a node and 32 shards.
- **B:** 8 or 16 cores of one with IFMA, whose other cores ran builds. A cache miss there costs several hundred nanoseconds.

## The changes

| Change | Design |
| --- | --- |
| **Size** | The heap grows by the rate of allocations times the interval at which marking takes 0.3%, from 4 to 40 s, up to half of the soft limit. That limit follows `memory_size`, or the machine or cgroup. A light load allocates little and marks on idle cores, so it stays near the floor of 256 MiB. |
| **Packed wallets** | A node keeps 65,536 wallets as objects in 4 GiB, and proportionally more in more memory. The others are records in chunks of 64 KiB, under an index without pointers. A chunk that is half unused is compacted. A key batch joins its IDs and its public keys. |
| **One allocation for a wallet** | A small wallet has its policy, totals and token accounts in 2,304 bytes, instead of eleven objects. |
| **Fewer allocations** | Base transactions are decoded in place. Buffers with one owner are pooled: verifications, unflushed events, blocks of seals, history pages and ECDSA sessions. |

## 40,000 wallets

On A, at 30,000/s for 60 s, about 75% busy. Three alternating rounds. The five nodes together collected 10 to 12 times in each run with the new size.

| Build | p50, ms | p99, ms | p99.9, ms | µs | KB | Marking | CPU of a collection, ms | Largest node, GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c8d825a9 | †, 28.5, 30.0 | †, 59, 61 | †, 109, 84 | †, 621, 637 | 34.0 | 2.6, 2.8% | 128, 136 | 1.7 |
| Size, with at most 30 s | †, 28.1, 29.0 | †, 58, 59 | †, 102, 108 | †, 622, 629 | 33.9 | 0.60, 0.63% | 170, 189 | 6.9 |
| All changes | 29.1, 28.0, 29.5 | 72, 75, 63 | 112, 149, 102 | 621, 623, 633 | 31.5 | 0.60, 0.57, 0.55% | 149, 143, 150 | 6.8 |

† Under 25% steal, both shed a quarter of the load at a p99 of 1.4 s.

**Marking fell to a fifth, and the p99 did not fall.** I expected it to. On this host, at this rate, the collections of c8d825a9 did not set it.
A collection takes longer in a larger heap, presumably because the live objects lie in more pages.

The same at 35,000/s for 50 s, near saturation, on a fresh machine and with an interval of at most 40 s. The nodes collected 9 times in each run, against 60.

| Build | p50, ms | p99, ms | p99.9, ms | µs | Marking | Largest node, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| c8d825a9 | 40, 35, 38 | 284, 73, 93 | 463, 112, 167 | 588, 580, 587 | 3.4, 3.3, 3.3% | 1.8 |
| All changes | 71, 37, 39 | **706**, 94, 92 | 1,316, 175, 140 | 635, 590, 589 | 0.66, 0.60, 0.53% | 8.5 to 9.7 |

**Again no gain, and the first large heap on the machine shed 1.3% of its load.** Each build's first run was its worst. The likely cause is that the host
had never backed those 45 GiB: that run took 45 µs more. All these runs lie mostly within the heap's first growth, where payments take the page faults.
The earlier profile's gain came from a heap that was populated before the load. **No run here is long enough to show the steady state,** in which 150 ms in 40 s would be 0.4%.
Not tried: populating small pages ahead on another thread, and pausing the conversion to huge pages while the heap grows.
## 400,000 wallets

On B, with 3 cores a node, `GOMEMLIMIT=3GiB` as on a machine with 4 GiB, and 25,000/s for 45 s. That is near saturation. One run each.

| Build | p50; p99; p99.9, ms | µs | Marking | CPU of a collection, ms | Live objects | Largest node, MiB |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| Size | 57; 875; 1,503 | 439 | 13.0% | 925 | 5,300,000 | 3,478 |
| Also packed wallets | 30; 413; 743 | 451 | 5.4% | 370 | 920,000 | 3,111 |
| Also one allocation for a wallet | 39; 625; 1,335 | 450 | 4.7% | 294 | 310,000 | 3,059 |

About 30% of these payments find their wallet packed. Unpacking it and packing another take 30 µs a payment, and the collector saves 15.
Prefetching the next wallet to evict and each record then took `BenchmarkLoadPackedWallet` from 8.3, 7.5 and 10.5 µs to 6.1, 6.2 and 5.8.

On A, with a limit of 18 GiB and 28,000/s for 50 s. One run each, of five collections. The first also touched 12 GiB that were new to the machine.

| Wallets as objects | p50; p99; p99.9, ms | µs | KB | Marking | CPU of a collection, ms |
| --- | --- | ---: | ---: | ---: | ---: |
| 65,536 | 33; 104; 244 | 696 | 39.9 | 0.72% | 397 |
| All | 30; 65; 98 | 678 | 33.6 | 1.06% | 547 |

Neither reaches 0.5%. Packing wins where memory is short and collections are frequent, and loses here. So the number of objects follows the cache's size, and is 400,000 under that limit.
With ample memory, marking therefore still grows with the wallets. That final rule was not run.
## What marking costs

Marking waits for cache and TLB misses: about one for each pointer to another span, and one for each line of an object that has pointers.

| 64,000 model wallets among garbage, one thread, three collections each | ms |
| --- | --- |
| Eleven objects | 274 to 393 |
| One object with pointers, and one without | 76 to 139 |
| One object (**kept**) | 61 to 74 |

A node with 40,000 wallets now has 215,000 live objects. Wallets are 40,000 of them and, by my reading of the profile, half of the time, because each has pointers in 15 cache lines.
Raft's cached entries are about 55,000 objects, and businesses and key batches about 40,000. Key shares and nonce pools are a few large objects, and open payments number in the thousands.
Key batches still add ten objects for each 64 wallets, and businesses about as many each.

## Allocations

| | Before, KB | After, KB | µs |
| --- | --- | --- | --- |
| Solana, as above | 33.9 | 31.5 | No change |
| Base on B at 4,000/s | 90.1, 89.5, 90.0 | 71.4, 71.8, 72.1 | 1,333, 1,229, 1,302 to 1,330, 1,222, 1,154 |
| `Expand` and `Check` of an authorization; of a call | 1.8; 1.4 | 1.0; 0.6 | Too noisy |

**The aim was a third, and this misses it by far.** Each replica allocates a `Payment` of 1,280 bytes, a request of 480, its IDs and a transaction of 288. Over five replicas these alone are 10.5 KB, which is that third.
Workers read all of them while the ledger may finish the payment, so they stay with the collector, as in the failed attempt above. The leader's API path and intake take 5.5 KB, and the received entries 1.5.

| Not built | Gain, from the fields' sizes or the profile |
| --- | --- |
| Move a payment's rare fields behind pointers, and pack its integers | 0.6 KB for the next size class, and 1.3 for the one after, with about 100 changed uses |
| The same for the admin fields of a request | 0.8 KB |
| Recycle only the part of a payment that no worker reads | 3 KB, and every holder of a payment would need a proof |
| Find a segment's boundary from running totals | At most 3 µs of the 17 that evictions take. Planning takes 5.3, of which 2.3 read blocks that the copy would then have to read. Compression takes 7.6. |
| Shorten one business's serial step in the ledger | The leader's step takes 20 µs on B, of which applying and flushing are 8.6. No function has more than 1.7. |

## Huge pages

A heap of 1.3 GiB that was converted at the start took 398 and 392 µs a payment on B, against 389 and 406 without. A collection took 70 and 70 ms against 76 and 77.
I did not confirm that the kernel granted the pages. The slow conversion stays, because other hosts may gain more. It takes 2% of a core, and now covers only memory that the heap has used.
Nothing is populated ahead, because an idle node would hold gigabytes. An idle node takes 125 MiB.
