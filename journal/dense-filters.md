# Filters for ten billion payments

## Problem

Bloom filters of 21 bits covered 150 million keys by default. Beyond that a new key took one or two disk reads, and a Base payment has two keys.
A cloud disk of 3,000 IOPS would then sign fewer than 3,000 payments a second. The target was 0.1 reads for a payment in 12 GiB for ten billion.
On Base that is 0.05 reads and 5.15 bits for a key. No filter can do it in under 4.32 bits, and several runs add the entropy of their sizes.

## The filter

| Option | Bits for 0.05 reads in one run | Result |
| --- | --- | --- |
| Bloom filter | 6.2, computed | Too large |
| Binary fuse filter of `FastFilter/xorfilter` | 9 | Not used. Its narrowest fingerprint has 8 bits, and it takes 1.125 times that. |
| The same with 5 bits | 5.6, computed | Too large |
| Ribbon filter of width 64, in blocks of 1,024 keys | About 4.7, computed | Not built. It leaves too little for the other runs. |
| **Ribbon filter of width 128, in blocks of 4,096 keys** | 4.5 | A block needs 1.2 seeds on average, and a key 176 ns on a busy machine. |

A ribbon filter's planes are independent, so one file of 12 planes serves any memory, and a part of a plane covers the first blocks.
The planner adds the plane that saves the most reads for its size until the memory is full. Reads thus rise smoothly as the index grows.

Up to 21 bits for a key, all runs keep their Bloom filters, which take one cache miss. A cluster with little history therefore runs the same code as before.

The filter is a file beside its run. Inside the run it would have needed a rewrite of every stored run, and a rebuild could not vote before it was computed.
Its checksum covers the run's metadata too, and is checked before the first lookup. A file that fails is written again from the run, whose pages have their own checksums.
At first that metadata had no checksum of the pages, so a run accepted the filter of another operator's run with the same size and fences, and read a key as absent. Only a run of an earlier release still relies on its fences.

## The runs

Geometric runs cost up to 2 bits of entropy, which the budget lacks. While a key takes over 0.04 reads, the first run therefore stays 16 times as large as all others.
`TestPlansKeepTenBillionBasePaymentsBelowATenthOfARead` follows the plans of one shard up to 20 billion keys: no step exceeds 0.1 reads, and a key is written at most 16 times.

## Measurement

`BenchmarkLargeIndex` has 32 shards, and the other runs just below a 16th of the first, which is the worst case. It evicts the files from the page cache, and looks up 20,000 new keys.
Read calls are counted in the process. Disk reads are the bytes that the kernel read for it, divided by the 8 KiB of one call. The keys are seeded, so the three alternating runs at 50 million gave equal counts.

| Keys | Budget, bits for a key | Read calls, before | Disk reads, before | Read calls and disk reads, after | Heap after, bits for a key |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 50 million | 5.12 | 1.00 | 0.90 | 0.040 | 5.10 to 5.11 |
| 500 million | 5.12 | 1.00 | 0.99 | 0.047 | 5.17 |
| 50 million | 10.24 | 1.00 | 0.90 | 0.0013 | 10.16 |

Each version ran once at 500 million, the earlier one with a budget of 5.1. 5.17 bits, which include the runs' fences, are 12.03 GiB for 20 billion keys.
A first planner left out the allocator's rounding, and used 5.20 bits of a budget of 5.1. At 50 million keys a cold lookup took 8 to 19 µs instead of 131 to 227, on a busy disk.
No whole cluster was measured with these filters. Their cost is CPU: at a pace of 40% on a quarter of the cores, the filters of 500 million keys took about three minutes on a busy machine.

## Reverted: each wallet's highest ID

An ID above its wallet's highest one is new, and would need no filter. 2974e23c8 keeps that ID in the ledger, and ascending IDs then took no index reads.
It failed `TestCollidingRequestKeyNeverReturnsTheOtherPayment`: two IDs with one key, which take 2^64 work to find, wrote that key twice, and replicas could then disagree. Only the lookup detects a collision. These objections stand too:

- As local state it proves nothing after a rebuild or a move, because the index holds only hashes. Deriving it again would read all segments.
- As ledger state it needs a rule of its own, covers no wallet of an earlier release, and adds a write for each wallet with such IDs. A stale copy in the preparer's cache would give a second signature.
- A Base payment still looks up its bytes, which sort by nothing.
- The three SDKs and the command line generate no request IDs. The caller passes its own, so no default gains.

So IDs that sort by time take as many reads as others, and the target of none is missed.

## An independent test

Five processes with an `index_filter_size` of 1 MiB held 770,000 keys, so all runs had ribbon filters. Of the 150,000 real payments, the sixth release had stored 80,000.
About 66,000 retries used an old ID with the same bytes, new bytes or another amount, or old bytes with a new ID. None got a second signature: after the upgrade, during merges, after rebuilds of all five,
and with all five nodes' filter files missing, truncated, damaged, swapped, older or another operator's.
