# Wallets that do not fit the cache

## Problem

With 600,000 wallets and nearly even traffic, a payment cost 977 µs over five nodes at 12,000/s, with a p99 of 593 ms. The machine is that of [prepare-and-apply.md](prepare-and-apply.md), and
each figure is one run. The profile showed:

| Cause | µs |
| --- | ---: |
| Three reads of Pebble for each wallet, which open tables and probe their filters | 280 |
| Key batches, which were evicted in proportion to wallets although each serves 64 of them | 27 |
| Token accounts, which a wallet forgets when it is evicted | 22 |

Moving the reads to workers frees the event loop, but saves no CPU.

## Options

| Option | Result |
| --- | --- |
| A larger cache of objects | A used wallet takes about 2 KiB in ten objects. A million would take 2 GiB of a 3 GiB heap, and the collector would mark them all. |
| One stored value for each wallet | It saves at most two of three reads, but every flush would rewrite the policy. Not built. |
| Pack an evicted wallet into one byte string (**kept**) | By the sizes of its fields, 650 to 950 bytes with its token accounts, so 1 GiB holds about 0.7 to 1 million. |
| Derive token accounts in vector batches | Decoding a point takes 0.4 µs in a batch, against 0.7 for today's test. Not built. |

The budget is divided by floors. Businesses and key batches are not evicted below a quarter of it, and wallets are packed, down to an eighth, before any packed one is dropped. A node whose wallets fit as objects packed none, until [the heap](heap.md#the-changes) bounded their number.

## Result

At 20,000/s a payment cost 519 µs, with a p99 of 169 ms on nearly saturated cores. That includes the gains of blocks and streams. The part that belongs to this change:

| | Before, µs | After, µs |
| --- | ---: | ---: |
| Finding or loading the wallet and its key batch | 307 | 26 |
| Evicting | not measured | 7 |
| Token accounts, nearly all for a wallet's first payment | 22 | 23 |

Memory did not change: 2.5 GiB before and 2.6 after. After a restart, each wallet's first payment still reads the disk, on a worker.
