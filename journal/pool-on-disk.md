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

## The fallback

Three changes concern OT:

- A channel had at most 8 batches of 16 in flight, which is 1,800 correlations a second at 70 ms, whatever the link. The window now follows the delivered rate, up to 32.
- A pool without demand never counted as exhausted, so the first burst after a restart had no limit.
- The refill of one pair ran while payments waited for another pair, on the same uplink. It now stops then, and follows the node's spare capacity, as does the growth of the supply.

