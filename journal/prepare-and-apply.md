# Prepare and Apply

## Problem

One business is one shard, and a shard's event loop did everything for a payment except the signing itself. A profile showed 26 µs a payment on the leader's loop and 17 on
a follower's. 50,000 payments a second need about 12. The loop also read the disk, for each request ID and each wallet that was not cached, so one slow read stalled a whole shard.

All figures are from 16 hardware threads of a 32-thread EPYC virtual machine with IFMA, whose other threads ran builds and tests. The five nodes had `GOMAXPROCS=3` each, and shared
those threads with the generator. One `crypto/ed25519` verification took 61 to 74 µs there. **Each figure is one run** unless a cell lists several.

## Design

Workers decode an entry, expand and check its transactions, hash, verify records and admins' signatures, and read the disk, while the entry is being synced. The event loop applies it once it
is both committed and prepared. The leader prepares each request once more before its precheck, and its entry reuses that lookup.

A preparation runs ahead of entries that are not applied yet, so everything that it reads can be stale. Each kind of result has its own check:

| Result | It is used only if |
| --- | --- |
| The verdict on the bytes | The wallet's address, the intent, the bytes and the limits, with log time, equal its inputs |
| The approval digest | So do the policy versions, the index and the time |
| A parsed call | The entry version in force is the predicted one |
| A verified record | The payment has the same evaluation |
| "This key is not on the disk" | No generation since the read has the key |
| A wallet, business, key batch or total from the disk | It has not entered the cache since the read, and no generation since has written one of its keys |

A *generation* holds the keys written between two flushes. Generations are linked from older to newer, and a read keeps a pointer to the one in which it began. The garbage collector thus
keeps exactly those that some read still needs, and a lookup of any age is exact. If a check fails, or a worker's read failed, the loop does the work itself, with the same code.

| Option | Why not |
| --- | --- |
| The loop collects each entry's wallets, and workers only compute | It must decode the entry first, and takes the cache misses. A second handoff doubles the waits. |
| Workers read a Pebble snapshot | It lacks all that is not flushed, which is up to six seconds. |
| Keep the keys of the last two flushes, and read again after that | At 50,000/s a flush comes every 60 ms, which is less than a wide-area commit. The fallback would be the rule. |
| The loop takes over a preparation that is late | It would read the disk. |
| The leader reuses its parsed requests | Decoding is 0.5 µs on one node, and two paths would have to give the same request for ever. |
| A command that holds a block of payments | An entry already is one. It would save a tag byte for each. |
| Workers allocate and fill the payment | The loop would fetch 20 cache lines from another core instead of allocating them in 0.3 µs. Not measured. |
| One receipt for all shards of a block | A receipt's statement names its shard, and released clients verify that. |

## What each change gained

Microseconds of the leader's event loop for each signed payment of `one-business.json`, by call stack:

| Build | Offered a second | Loop | Of which applying | Flush |
| --- | ---: | ---: | ---: | ---: |
| The split alone, with a round for each payment | 16,000 | 27.8 | 8.7 | 1.0 |
| With rounds in blocks | 30,000 | 23.6 | 9.6 | 2.2 |
| With answers on workers, open payments in pages by ID, and more prefetching | 30,000 | 17.6 | 6.8 | 3.6 |
| With fewer flushes while many payments are open | 30,000 | **15.0** | 6.7 | 1.0 |

A follower's loop then took 8.7 µs, and its workers 10.7 for preparing, of which 4.6 verify records. In the first row they took 15.3, all of which the loop used to do.
The runs differ in length and backlog, so the rows are not exact differences. These are:

| Change | Before | After |
| --- | --- | --- |
| Pages by ID, and prefetching on workers (`BenchmarkPayments`; prepare, serial) | 5.5, 6.1 µs | 4.7, 5.6 µs |
| Each payment that is being signed allows 16 more changes before a flush | 3.6 µs on the loop, 385 in all nodes | 1.0, 333 |
| A witness hashes a refusal without expanding its bytes or wording it (`retries-and-refusals.json`, all loops, for each signed payment) | 47 µs | 31 µs |
| Workers encode the answers to refusals and retries (the same) | 14 µs on the loops | The same on workers |
| Only a shard that has lost data looks for superseded refusals (the same) | 10 µs | 0 |

**The flush was a feedback loop.** Open payments counted as changes, so a backlog made flushes frequent, and each wrote 2,000 records that the next one deleted.
Encoding for storage stays on the loop: copying what a worker would need costs about half as much as encoding it, and the whole flush is now 1 µs.

A read of a key that the pending commit holds used to wait tens of milliseconds for its insertion, and one such retry would now delay its whole block. `Get` searches the pending batch instead.
Its effect on the tail was not measured by itself.

## Prefetching still pays

`BenchmarkPayments`, µs for each payment, in two rounds of three concurrent runs:

| | Prepare | Serial |
| --- | --- | --- |
| `lib/hashtable` and prefetching (kept) | 4.1, 4.4 | 4.5, 5.1 |
| No prefetching | 5.1, 5.1 | 5.8, 6.2 |
| No prefetching, and Go maps | 4.9, 5.0 | 6.0, 6.3 |

The table is no faster than a map by itself. It stays because a map's slots cannot be prefetched.

## Wrong guesses

- **That the split alone would halve the leader's loop.** It did that for a follower. Most of the leader's was rounds, answers and flushes.
- **That the leader should leave signing to its followers.** It used 90 µs a payment and they 50, and with three threads it stopped at about 30,000/s with its loop half idle. Without
  signing it reached 28,600/s against 27,800 in one pair of runs, which is within the noise. Dropped; separate machines may differ.
- **That a refusal can be superseded only after a divergence.** The switch to entry version 3 does it too. The stored logs' test found that.

## What still reads the disk on the loop

- A result that went stale, such as a wallet that was edited and evicted while its entry waited, and the repetition of a read that failed.
- The dealings of a key batch whose shares the keyring has not decrypted yet.
- Reads other than that of a payment, lists' role checks, and what admin changes and decisions need beyond their business, wallet and payment.

A replica that is behind prepares a record before it has applied the seal, so its loop verifies those records, in batches.
