# A million wallets, and long lists of payees

## Problem

In the sixth release, 60% of payments failed for 15 s after five nodes restarted with a million wallets, although all said `ready`. Each start verified every batch's dealings again, and readiness waited only 10 s for that.
With 5,000 wallets of 10,000 payees each, 81% of 3,000 payments a second failed.

Each figure below is one run, with five nodes and the generator on eight cores, the data in memory, `memory_size = "8GB"`, and 3,000 uniform payments a second from the moment when all were ready. The generator does not retry.

## Key shares

| Option | Result |
| --- | --- |
| Decrypt the dealings without verifying them, if this operator has confirmed the batch | No new file. But a miss still reads 68 KB, which is 1 GB for a million wallets, and it drops a check. Not built. |
| A Pebble database | It needs no index in memory. But the states needed much code to survive Pebble's reactions to damage, and a cache must never stop the node. Not built. |
| One slot for each batch ID in a sparse file | No index either, but wallets that were created singly would take 2 KB each. Not built. |
| **An append-only file for each key epoch** | Chosen. A million wallets take 32 MB. A read takes 5 µs on loaded cores, against 2 to 3 ms for a verification. |

A record is named by the batch's root, which does not cover all of the dealings. A recovery and a dishonest dealer could therefore give one name two sets of shares. So the file serves only batches that this operator has confirmed in its ledger.
A confirmation that a dishonest leader replays from the lost log defeats that. The operator's shares of those wallets then fail until `share-cache` is deleted.

## Results for a million wallets

| Step | Ready after, s | First 2 s: p50, p99, ms | Failed of 24,000 |
| --- | ---: | --- | ---: |
| Readiness waits for all shares, with an empty share cache | 28.2 | 18, 103 | 0, but the p50 then rose to 115 |
| With the share cache | 3.7 | 298, 1,235 | 232 |
| And wallets are preloaded, two runs | 5.9, 6.9 | 21, 72 and 17, 55 | 0 and 0 |

The wrong guess was that the shares were the whole cost. Without them, a quarter of the CPU went to each wallet's three reads of Pebble, at 100 µs for a wallet on every node. A million uniform wallets pay that for minutes.
Three scans in key order give the packed form without decoding it, and added about 3 s to the start.

In a warm cluster near saturation, a profile of a million wallets against one of 40,000 differed by about a tenth of the CPU: token accounts of first payments, packing and unpacking, and marking. That generator saturated first, so it gave no rates.

## Long lists of payees

The map of a large list took more memory than the list, was not counted, and was built at the first search. A set now searches its list in place eight times, and then gets a table of indexes, which is counted.

| | Failed of 24,000 | p99 from 4 to 6 s, ms |
| --- | ---: | ---: |
| Preloaded as packed wallets, 8 GB | 529, all in the first 2 s | 60 |
| The same with 4 GB, where the lists do not fit | 16,369 | 1,266 |
| Large wallets are never packed, 7 GB | 0 | 68 |
| The same with 4 GB | 10,616 | 930 |

Packing copied 330 KB three times for each use, and saved nothing. The runs also evicted the creation's events to segments, which took a fifth of the CPU in the two profiles.

Where the lists do not fit, a miss reads and decodes the whole policy, in about 0.5 ms on each node. Sorted pages on disk would remove that, but they change the state that replicas compare, and every user of a policy's payees. Not built.

## The saturated rate

A million wallets sign 0.55 to 0.69 of the rate of 40,000, at 746 against 525 µs a payment. Those runs also had 30,000 against 1,200 businesses. The target of 0.9 is missed.

A profile with IFMA, two cores and 3 GiB for each node, 240,000 uniform wallets of 7,200 businesses and 15,000 payments a second took 526 µs. `sustained` took 375 at 22,000 a second. These parts grow with the wallets:

| Part | µs a payment |
| --- | ---: |
| Packing and unpacking wallets | 40 |
| Deriving token accounts that no cache holds | 25 |
| Further flushes and compactions | 14 |
| Planning segments | 12 |

## An independent test

All runs but the last were on a machine with a load of 100 to 400, so their CPU times mean more than their latencies.

- **The share cache** was missing, truncated, damaged, immutable, a plain file, another operator's or another cluster's, on all five nodes at once. Each start became ready, and signed 1,000 of 1,000 payments. After `epoch erase` the old epoch's file stayed until the restart, which deleted it.
- **Caps** of 12,000 wallets, and of 1,500 with 600 payees each, bound through edits, freezes, an empty node and restarts of all five. The checker found no wrong verdict in 80,000 requests. Both runs failed P5, with 22,295 and 5,883 violations, and were not repeated on idle cores.
- **Lists of 300 and 10,000 payees** gave the right verdicts, also for addresses that differ in one bit.

| 60,000 wallets, CPU of five nodes | In batches | One by one |
| --- | ---: | ---: |
| Creation, s | 123 | 1,042 |
| Start, s | 5.8, 7.8 | 22.9, 27.6, 26.1 |
| 5,000 payments after it, s | 15, 12 | 21, 15 |
| One node's heap for each wallet, KB | 0.8, 0.9 | 2.5, 3.2 |

So single wallets miss the aim of costing about the same: a start takes nearly four times the CPU. An empty node verified them in 50 s before it was ready.

This test did not find the saturated rate of a million wallets. On idle machines with three cores for each node, 40,000 uniform wallets signed 26,900, 33,400 and 34,000 a second, and no payment failed in a restart of all five.
The first of these runs had 109 violations of P5. All three runs with a million reached the test's timeout of 200 s, which was too short.
