# Recovery beside payments

## Problem

With 28 million payments of history and three nodes just restarted, rebuilding a wiped node shed 16,900 payments at
3,000/s, and one waited 13 s. On 2-core machines, a node that had been down for a minute made the others shed 1,839.

Both were reproduced on one 32-core virtual machine, with each node pinned to its own cores and one shared disk.
Every figure is one run.

## Rebuilding a wiped node

Three nodes of four cores held 4.2 GB of state: a run of 68 s at 24,000/s, and 15 million synthetic payments with the same key
types, written through `storage`. They were started with a cold page cache. The wiped node started together with a load of 3,000/s.

**My guess was the checkpoint digests. They were a tenth of the profile.** With a warm page cache, 53% was the Bloom filters, which
are built again after each restart, four at a time at normal priority. With the checkpoint workers, that was more goroutines
than cores, and Go has no priorities. With a cold cache, look-ups also queued for the locks of Pebble's block cache.

| Version | Shed | p99, ms | Longest, ms |
| --- | --- | --- | --- |
| Before; 20 s | 7,831 | 1,408 | 4,145 |
| Before; 10 s | 762; 1,942 | 2,445; 896 | 2,997; 1,253 |
| Prefetching builds and the throttle, four builds at a time; 12 s | 158 | 711 | 1,324 |
| The same, two builds | 0 | 337 | 509 |
| The same, one build (kept: a quarter of the cores); 12 s and 10 s | 0; 0 | 135; 188 | 222; 382 |
| One build, no throttle; 10 s | 0 | 102 | 226 |

Half of a build's time was the cache miss of each addition, so it now prefetches. That gain was not measured alone.

The throttle starts one checkpoint task in each tick, and one at a time, while the shards wait 10 ms or more. It gained nothing
above, and stays because of these runs of 10 s, in which the nodes had no CPU to spare:

| Conditions | Shed with the throttle | Without |
| --- | --- | --- |
| Two cores, 3,000/s | 1,955 | 4,153 |
| Four cores, 10,000/s | 37,915 | 80,166 |

**Both still shed.** A restarted node serves before it has its filters, and until then a cold miss reads the disk. Stored filters
would end that, but after a crash they would have to cover exactly what Pebble has flushed. That was not built. A throttled node
hashes or streams at most 50 MB/s. No whole rebuild was timed after these changes.

## Catching up on a minute

Five nodes of two cores, 3,300/s, and a follower that lacked about 54 s of that load. A follower acknowledges what it has stored,
long before it has applied it. So each leader read and encoded a megabyte for each of its shards at once, on their event loops.

| In flight for each shard | Ready after, s | Shed | Longest, ms |
| --- | --- | --- | --- |
| 1 MiB (before) | 4.9; 4.6; 5.3; 5.4 | 989; 120; 236; 1,388 | 1,433; 1,127; 1,138; 976 |
| 256 KiB | 4.4 | 574 | 1,061 |
| 64 KiB | 3.8; 3.7 | 0; 0 | 110; 280 |
| One append of 256 entries from disk (kept) | 3.8; 3.7 | 0; 0 | 287; 111 |

With one small append in flight, the follower applies each before the next arrives, which paces the leaders. A window of 64 KiB
for all appends would limit a shard to 0.9 MB/s at a 70 ms round trip. So only reads from disk are limited; by entries, which
are larger under heavy load; and a follower gets one more append for each 20 ms of its round trip.
