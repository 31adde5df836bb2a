# Indexes and totals of payments

## The problem

At c8d825a9 a list by payee or agent decoded every event of the business, one page of 32 KiB for each read: 6,400 events a second from a bucket with 20 ms of latency. A month of the largest business, a billion payments in 52,000 segments, extrapolated to 44 hours. A wallet's list followed links, at one dependent read for each payment. Nothing summed payments.

## Where the index lives

| Option | For | Against |
| --- | --- | --- |
| Daily totals in the ledger, written by `Apply` | One read, and checkpoints carry them | Three more keys for each payment on the event loop, a rule in every refund and recovery, a migration of all history in the log, and a fast disk that grows with each new payee. Not built. |
| An index inside each segment | Verified by the root | It changes the roots, and a month still takes 52,000 reads. Not built. |
| Local keys in Pebble | No bucket reads | The fast disk grows, and every checkpoint and recovery must skip them. Not built. |
| **Tables beside the segments, merged sixteen at a time** | No state, root or verdict changes. Any table can be built again. | Only checksums protect them, and each level stores its keys again. |

Totals need no correction, because a signed or failed event is never superseded: a Void or a refund happens before the final event, and a recovery supersedes only refusals. So the totals are a function of the segments, and rebuilds, moves and recoveries need no code. A table's name hashes the roots of all its segments, so a dropped log's tables are never read.

An entry has a term's totals by day, and its postings: sequences at level 0, and children above. A search descends from the newest tables, 16 to 64 at once. Totals merge at most about 60 tables. Both scan what has no readable table, and cache that summary, so an answer is never partial. A cursor with partial sums would always make progress, but a client that ignored it would be silently wrong. Totals therefore return 503 instead.

A node builds a missing or damaged table after an upgrade, a rebuild or a recovery, and when a query or the daily check finds one.

Events do not store their fee. Expanding and checking the transaction needs the wallet's address and its token accounts, so `DeriveFee` reads the compact form instead. Fuzz tests compare it with `Check`.

## Time for a query

Five nodes on six cores, or on a busy machine, read a loopback bucket that delays each request by 20 ms. One business had 5,000 wallets and agents, and 40,000 payees, on one day. Each figure is the worse of two runs of the Go SDK, just after a restart.

| Query | 166,000 payments | 2.3 million | A month of a billion, extrapolated |
| --- | ---: | ---: | ---: |
| One payee's first page, of 4 and 67 payments | 0.27 s | 0.31 s | 1 s |
| Totals of all 5,000 agents | 0.53 s | 1.0 s | 1.5 s |
| Totals of all 40,000 payees | 1.1 s | 1.9 s | 3 s |

The extrapolation counts the rounds of reads, which grow with the logarithm of the payments. Totals also take time for each row. A query first summarizes the business's last minute of payments, at 3 µs each: at 8,000 a second, the agents' totals took 2.2 s, from a directory.

With those 40,000 payees, indexes took 47 bytes of the store and 3 µs of each node's CPU for a payment. `BenchmarkIndexing` in `core/history` gives 1 byte with 100 wallets and payees, and 96 if no payee repeats. Such payees add about 40 more for each of three further levels. An idle node indexed 1.3 million payments in 6 s.

All payments were of one day, so days and levels above 1 ran only in tests. With 4,000 small segments and four levels, `TestWaitsOfQueriesDoNotGrowWithTheSegments` allows a search 8 rounds of reads, and totals one.

| Change | Before | After |
| --- | --- | --- |
| Pages of 5,000 totals instead of 1,000, for 39,395 payees | 2.14, 1.85 s | 1.06, 1.01 s |
| The search for a time reads the 15 probes of four steps at once | Up to 37 dependent reads for a billion events | About 10, by counting |

With 1.66 million payments, of which about 370,000 were still in the state, and pages of 1,000, a payee's list took 1.2 s, the agents' totals 1.6 s and the payees' 3.9 s. About 1.1 s of each was the first summary of those recent events, on one core. That is the largest remaining cost. Chunks could be summarized in parallel, or kept current at each flush, which would cost the payment path.

Totals first cached a summary for each chunk of 16,384 recent events, as searches do. With 40,000 payees each had about 13,000 terms. At 25,000 payments a second on 32 cores they exceeded the cache, so each retry evicted what the next one needed, and totals by payee got 503 for all 15 s of two attempts. Larger chunks would have scanned each event once for every size. Totals now extend one running total for each business and dimension, which takes about 100 bytes for each distinct term. It starts at a segment's end and keeps its events after their eviction, so the tables are read only up to that segment. It starts again once three quarters of it are evicted.

## Cost for a payment

The figures are CPU profiles of followers, with five nodes and the generator on six cores, 5,000 wallets, 40,000 payees and about 8,000 payments a second. The five nodes together took 540 µs for a payment.

| For each payment and node | Before | First builder | Now |
| --- | ---: | ---: | ---: |
| `planSegment`, and recording the sizes at each commit | 0.6 µs | 0.15 | 0.15 |
| Tables, with their merges | | 5.2 | 3.1 |

`planSegment` now takes times and sizes from memory, and reads only the events from before a restart. The wrong guess was that this would pay for the tables: the 10 µs that an earlier profile showed for five nodes were 3 with one business. The net cost is 2.6 µs a node, or 2.4% of the cluster's CPU. The first builder allocated three slices for each term; the second links payments in one array. Of the rest, compression takes a quarter, and decoding, hashing terms and sorting a sixth each.

A congested node leaves its tables to the background, at the square of its spare fraction, unless a query waits for one. In the run above the followers still kept up, so that rule's effect on the highest rate was not measured.

Tables took 47 bytes a payment there, against 150 for the segments, because 32-byte keys do not compress and most occur once in a segment. Hashed keys at level 0 would save most of that, but a merge would then have to read the segments again.
