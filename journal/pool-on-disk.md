# Base's correlation pool on disk

## The problem

The pool refills cheaply only while all five operators are up. It lived in 1 GiB of memory, which lasts 23 minutes at 3,000 payments a second and 7 at 10,000. Cloud outages last hours, and without a pool a payment moves 308 KB.

A correlation that is used twice leaks a key share. So nothing usable may outlive a process, because a restored disk would bring it back.

## Options

| Option | Result |
| --- | --- |
| More memory | Four hours at 10,000 a second are 37 GB on each node. |
| Files, with their use recorded in the log | Unsafe. A restored node and two dishonest operators form a quorum that can replay an old log. |
| Files whose key the peers hold | Unsafe with two operators down: both holders may be dishonest, and return the key twice. |
| Keys that the service manager holds across restarts | Deferred. They survive no reboot, and a restart would no longer clear a resumed memory snapshot. |
| One unlinked file with holes | Nothing to clean up, but `du` would not show it, and a killed process frees 37 GB before it has exited. Not built. |
| **A file for each 64 batches, each under a fresh key in memory** | Built. It is rule S9 of the [supply](../internal/crypto/supply/README.md#rules). A restart still loses the pool. |

Only Bob's half needs the disk. Alice's is 228 bytes of seeds for a batch, where his is 32 KiB.

## What four hours broke

A prototype kept the old structures: an object for each batch, and an inventory that lists every ID on each connection. Bob now numbers his batches, and repeats the numbers of runs that he abandons. An inventory is then two ranges, and Alice's seeds are an array without pointers.

| Four hours at 10,000 a second, four peers, both roles | Prototype | Sequence numbers |
| --- | ---: | ---: |
| Heap | 816 MB | 344 MB, of which 78 are the next 30 s |
| Inventory | 17 MB, above the largest message | 34 bytes |
| Reconnection to one peer, both ends | 200 to 260 ms | 0.02 ms |
| Dropping a restarted or banned peer's pool | Not measured | 15 ms |

The right column is `go test ./internal/crypto/supply -run '^$' -bench FullPool`, once, on busy cores. Its 17,600 files have keys but no content, and count as 36.95 GB. The reconnection excludes the network's half round trip.

- **Alice's evictions had to become visible.** She bounds the batches of each operator, and dropped the oldest silently. Bob would then fail sessions until he had used them up, which could now take hours. She reports each eviction, and each node's part of the bound.
- **Batches from OT have their own queue.** In one queue, a use of OT while a file is being read would move Alice's window past everything on disk.
- **A tick completes the disk's tasks.** A job of the engine would be discarded at a key epoch, and its batches would be stuck between memory and disk.
- **The check for a repeated batch ID is gone,** because the sequence number makes IDs distinct.

## The share of the disk

The files take up to half of the space above `min_free_percent`, counting their own as free. The limit is read every second. So the pool is empty by the time that the disk counts as low, and it never shortens the log that a node keeps for an operator that is down. Files above the limit move to memory while that has room, and only then are dropped. Forecasts and the metric of free space count the files as free.

`status` calls a pool low only below ten minutes. Half of the target, as before, would have held each step of a rolling restart for up to 47 minutes.

## On real processes

`workloads/base-long-outage.json` sets a peak, lets the pool fill for five minutes, kills two operators, and sends 10,000 payments a second for 490 s. Round trips are 30 ms, and each link has 500 Mbit/s. Ten minutes were not run. It ran once, on 18 cores with AVX2 for all processes, and all 5,014,327 payments were signed, none shed.

| Seconds | Signed a second | Longest wait, ms | Node 1: memory, MiB | Of that the pool | Its files |
| --- | ---: | ---: | ---: | ---: | ---: |
| 300 to 350 | 9,954 | 871 | 5,271 | 85 | 1,496 |
| 350 to 400 | 9,990 | 960 | 6,746 | 84 | 1,436 |
| 450 to 500 | 10,030 | 425 | 7,087 | 86 | 1,311 |
| 550 to 600 | 9,993 | 475 | 7,257 | 236 | 1,038 |
| 650 to 700 | 9,985 | 1,050 | 9,245 | 582 | 568 |
| 750 to 790 | 9,981 | 567 | 9,279 | 878 | 160 |

From about 550 s the three logs had used up the spare space of their common disk, so the pools moved their files to memory. That was not planned, and cost no payment. The wait of 1,050 ms misses the target of 1 s, and was not traced. The opening burst, with five operators and an empty pool, waited up to 1.56 s.

A run of 100 s on 16 cores with AVX-512, with the data in memory, had no wait over 324 ms with two operators down, and its pools stayed between 71 and 88 MiB.

## The fallback

Three changes concern OT:

- A channel had at most 8 batches of 16 in flight, which is 1,800 correlations a second at 70 ms, whatever the link. The window now follows the delivered rate, up to 32.
- A pool without demand never counted as exhausted, so the first burst after a restart had no limit.
- The refill of one pair ran while payments waited for another pair, on the same uplink. It now stops then, and follows the node's spare capacity, as does the growth of the supply.

Each has a test that fails without it. **None showed a gain on real processes.** `workloads/base-fallback.json` offers 3,000 a second and restarts one of three nodes. The rate is that of its last 13 s.

| Cores | Link, Mbit/s | Round trip, ms | Link's limit | Before | After |
| --- | ---: | ---: | ---: | --- | --- |
| 14 with AVX2 | 1,000 | 30 | 2,400 | 820, 751, 823 | 855, 854 |
| 14 with AVX2 | 500 | 30 | 1,200 | 813 | 700 |
| 14 with AVX2 | 2,000 | 70 | 4,800 | 653 | 654 |
| 8 with AVX-512 | 500 | 30 | 1,200 | Not run | 1,082 |
| 8 with AVX-512 | 1,000 | 30 | 2,400 | About 1,500, with 5.2 cores for the nodes | Not run |

With AVX-512 the rate is near the limit of the link or of the cores. With AVX2 the nodes used only 4 of 14 cores, and neither the link nor the window matters. [The causes](ot-fallback.md) were found later.

A profile with AVX-512 has no single large part: 20% is SHA-256 over the VOLE's messages, 14% multiplication, and about 25% TLS, sockets and copies.

**Calls around the restart still miss 2 s.** They wait through the 3 to 5 s without a quorum, and OT then takes 3 s to reach its rate. The longest waits were 7.9 to 12.1 s before, and 5.5 to 15.3 s after. At 25 Mbit/s, later calls waited up to 2.7 s.

`base-outages.json` still times out on eight cores. Its pool has 2 s to fill, OT signs about 2,100 a second there against 3,000 offered, and the SDK retries each 429. Its outage of 10 s would also need 15,000 a second to end within 2 s, twice what those cores sign with a pool. Only fewer bytes and less CPU for each correlation can change that.
