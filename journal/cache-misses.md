# Cache misses on the payment path

## Problem

Applying a payment took 9 µs in its benchmark and 39 µs on a node in `capacity.json`, with the loading of wallets and token accounts.
The profile was flat, with map lookups, `memmove` and string comparison on top. A pointer chase on the test machine explains it:

| Load | ns |
| --- | ---: |
| From 4 MB, which should fit the third-level cache | 204 |
| From 512 MB, with and without huge pages | 392 and 676 |
| A line that another core wrote | 300; 80 for one core in eight |

Other tenants share the third-level cache, and a shard runs for some tens of microseconds every 3 ms, so all of its state is cold
each time. A lookup in a Go map is then five to eight dependent misses: the header, the directory, the table, the control word, the
slot, the key's bytes and the value. A payment made about sixteen lookups, insertions and deletions on each replica.

## Changes

Figures are µs a payment on one node, by call stack, from one run of `capacity.json` each on a machine with other jobs.

| Change | Before | After |
| --- | --- | --- |
| Each shard on a fixed thread (**dropped**) | apply 30.0 | 27.9 |
| The same, with each thread on a fixed core (**dropped**) | | 27.8 |
| Flat tables, prefetching, and token accounts kept in the wallet | apply 30.0 | 20.2, of which prefetching is 3.7 |
| A new wallet enters the cache at its creation | loading 3.8 | 0.2 |
| Finished payments and early rounds are released at once | the collector marks for 140 ms at 50,000/s | 75 ms |
| A profile-guided build (**dropped**), on five machines | 85 and 126 at 50,000 and 20,000/s | 89 and 129 |

The three parts of the third row went in together, because a Go map cannot be prefetched and the global token account cache was one.
The prefetching of a shard's own structures and messages, and counting payments at a gate only while it is closed, were each within the noise.

An entry is now decoded first. Six passes over its commands then each follow one pointer further and prefetch what it leads to, so an
entry waits about six times instead of a hundred times for each payment. The gain grows with the entry: it holds 2.7 payments at 20,000/s.

## Wrong guesses

- **Affinity.** With a 300 ns transfer between cores I expected the move of a shard's state to be the cost. It is not: the lines are gone from
  the core's own cache too by the next pass. Two fixed threads also could not keep up, and p99 rose from 94 to about 300 ms.
- **Profile-guided builds** should help where instructions miss the cache. They gained nothing, and took six CPU-minutes from an empty build cache.
- **The first flat index kept final payments until the next flush,** which saved a second table. Those payments, and early rounds that were kept for their whole
  timeout, were much of what the garbage collector marked.

## Costs

- A wallet keeps the token accounts of 16 payees. One that pays more in turn derives an account for each payment, at 2.7 µs, as does each wallet once for a payee
  that many share. The SDK derives both accounts for each transfer.
- `hashtable` is 130 lines that a Go map would replace if it could be prefetched.
