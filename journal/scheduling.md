# Scheduling: how a node spends its cores

## Roofline

For one payment, summed over five nodes, on the Zen 5 virtual machines used here:

| Resource | Need | Limit on five 8-core nodes |
| --- | --- | --- |
| Curve arithmetic, eight lanes full | 57 µs | 700,000/s |
| Apply with warm caches, 5 × 9 µs | 45 µs | |
| Storage, 5 × 23 µs | 115 µs | |
| One HTTPS exchange | 45 µs | |
| All four | 262 µs | 150,000/s |
| Log bytes to four followers, and the client's exchange | 1.4 KB and 1.3 KB | about 100,000/s at 55 MB/s a connection |
| Disk writes on each node | 0.9 KB | 250,000/s at 230 MB/s |
| Round trips and syncs | 4 + 1 of 3 ms, and 2 of 2 ms | 19 ms |

So CPU binds first. The table leaves out what a batch costs whatever its size, and that turned out to decide the design: one write to a peer takes 70 µs at both ends, a sync about 300 µs, a log entry 28 µs, and a lone payment's curve arithmetic 205 µs instead of 57.

## Options

1. **A goroutine per shard.** Every message wakes a thread, and no batch spans shards. Not built: at 300 payments/s a shard, nearly every batch would hold one item.
2. **A few event loops, each with a share of the shards and its own cryptography.** No locks, but the loop with the busiest shard would need more than one core at 100,000/s. Not built.
3. **Passes.** Each stage takes all the work that has collected in the whole node, on as many goroutines as its estimated cost justifies. Built.

A pass touches each payment about eleven times on its way, so one millisecond between passes costs about ten of latency. The pace is therefore zero up to 3,000 items/s on a node, and at most 3 ms.

## Changes, each with its gain

Five separate 8-core machines unless noted. These are single runs of 12 to 24 s on hosts whose speed varied by a factor of two, and some runs changed two things, so only the large differences mean much. CPU is for the whole cluster.

| Change | Before | After |
| --- | --- | --- |
| First version, 20,000/s | | 940 µs, p99 130 to 250 ms |
| A slow pass delays the next by one pace at most, not 5 ms; 30,000/s | p50 110 ms, p99 470 to 1,180 ms | p50 54 ms, p99 170 ms |
| Long-lived goroutines, and a heap ballast | 2% of CPU in stack growth, 4% in collection | within the noise |
| 32 shards, a 3 ms pace and huge pages; from 30,000 to 40,000/s | 750 µs | 550 µs |
| State batches inserted off the event loop; slow nodes lead less; 40,000/s | 66,000 shed, p99 400 to 850 ms | none shed, p99 about 100 ms once warm |
| One 32-core machine, 6 threads for each node instead of 32; 20,000/s | 1,700 µs, on a slower host | 810 µs |
| One machine, a 4 ms pace instead of 2.5 ms (not kept) | 834 µs, p99 50 ms | 705 µs, p99 128 ms |
| One machine, 32 shards instead of 64, three alternating pairs, overloaded | 1,901, 1,828 and 1,585 µs | 1,747, 1,693 and 1,532 µs |

## What failed, and wrong guesses

- **Cryptography is not the bottleneck.** With the vector backend it is 27% of a node at 30,000/s. Applying a payment takes 25 µs on a real node against 9 µs in its benchmark, because the wallet, its policy, two token accounts and the indexes all miss the cache, and a shard's state moves between cores. The rest of the profile is flat.
- **Flushing the ledger less often made the tail worse.** It saved rewriting open payments, but each flush then held its shard for 20 to 50 ms. The insert now runs on its own goroutine, and only reads of a key in the pending batch wait for it.
- **Holding the group commit for a pass starved it.** Passes overlap, so the count of holds rarely reached zero, and the median rose from 60 to 90 ms. Every release now commits.
- **One slow machine set everyone's latency,** because it led a fifth of the shards. Signer choice already avoided it, since signers are the first to acknowledge. Load is now weighted by each node's measured delay.
- **That balancer then moved three leaders a second** under bursty load. It now needs the same imbalance three times in a row, on a smoothed load.
- **Three collapses were the load generator's:** hedging calls that still waited for a connection, one dispatcher paying for every thread wake-up, and thousands of calls selecting on one context. Each looked like a server fault at first.
- **Short runs overstate CPU.** The first touch of a page costs 19 µs in these virtual machines, and each wallet and token account is loaded or derived once on every node.
- **The pace matters little once a node is near saturation.** At 40,000/s, alternating runs with 3 ms and 2 ms gave a median p99 of 131 to 149 ms against 104 to 149 ms, for 3% more CPU. We kept 3 ms.
- **Huge pages are not cleanly measured.** One pair on a busy machine gave 668 µs with them and 849 µs without, but later runs with them gave 830 to 850 µs.
- **A quieter machine costs more CPU a payment,** because idle threads spin and are woken more often. That is why `capacity.json` at 20,000/s on 32 cores takes twice the units that 47,000/s takes on five saturated machines.

## Where the CPU goes now

One node during `capacity.json`, by call stack, in percent:

| Apply | Loading wallets and token accounts | Cryptography | HTTP and handlers | Raft | Coordinator and signer | Storage | Peer links | Go scheduler and collector |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 9 | 15 | 12 | 6 | 10 | 9 | 6 | 10 |

Nothing dominates. Not tried: a batch call, which would remove most of the HTTP share and many packets; profile-guided builds, whose one run was lost in the noise; pinning a shard to a core; and prefetching the wallets of an entry before applying it.
