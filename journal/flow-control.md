# Flow control in place of admission

**Problem.** [Admission](fair-queuing.md) sized its windows as cores times a fixed cost, gave each waiting payment a goroutine, and guessed a sender's identity before authentication.
Five nodes that assumed five cores each but shared five answered 45% of an overload with 503, after up to 10 s. After an outage, the backlog was shed and waited in `Retry-After`.

**Method.** A 32-core virtual machine with IFMA, of which other jobs kept at least half busy. The workloads had 4,000 wallets. Each figure is **one run** of 4 to 15 s, so small differences mean nothing.

## Decision

The window and the semaphores have since been [replaced](window-without-an-estimator.md).

`core/intake` has one tree of round-robin flows (shard, business, wallet) with a window for each chain and one for other commands. The server keeps seven fixed semaphores of the same type, for reads and paced changes.
Load control has about 1,360 lines instead of 1,690.

| Option for the window | Verdict |
| --- | --- |
| Rate × a fixed latency | By reasoning: 100 ms collapses at any longer base latency, and 1 s delays everyone beside a runaway. |
| Climb the gradient of rate over latency; BBR's minimum filter | By reasoning: five leaders share the CPUs, so each gains by growing, and none ever sees an empty queue. |
| Base latency from round trip, disk and clearing | The old way: three estimators, and any fourth cause would shrink the window for good. |
| **Rate × (1.5 × base latency + 100 ms),** where the base rises only while the shards' input delay is under 1% of the latency | Chosen. Additive 32 makes the leaders converge. |

## What failed

| Version | Found by | Change |
| --- | --- | --- |
| A stuck shard filled a shrinking window, and 74% of another shard's calls failed. | Model | Shards have guaranteed parts of half the window. |
| Retries of one stuck payment blocked its wallet, and hedges filled the window at round trips of 900 ms. | Simulation | Copies use no window, and a payment releases it after 1.6 s. |
| A stall spanned two samples, and 10% of a half load was shed. | Model | One sample takes a whole stall, and the backlog's clock stops during it. |
| Samples of only retries showed a latency of 0 and a rate of 50/s, and halved the window. | Traces | Shrinking is limited by time, and a sample needs half of the running payments. |
| A restarted leader's first sample held only stored retries, so its base latency stayed 0 and its window near 100 for 3 s. At 3,000/s, round trips of 70 ms and three operators, two runs had 3,204 and 5,240 waits over 2 s; the last release had 57 and 0. | Real nodes | Only new payments measure the base latency, and a sample lasts as long as one of those. Two runs then had no such wait. |
| A third to a half of an onset's 429s came only after 1.5 s. | Model | The first shed call starts the overload. |

| 36,000/s for 5 s on five cores, with a client that hedges after 400 ms | Longest answer | With a 503 | Signed in the run |
| --- | ---: | ---: | ---: |
| Admission, from the bug's report | 9.3 to 10.4 s | 45% | |
| The queue | 6.7 s | 17% | 22,500 |
| And [small pages](heap.md#populating-ahead-took-the-cpu-that-an-overload-needs) | 2.9 s | 0.1% | 67,900 |
| And an overload ends waits above 600 ms | 1.8 s; 2.1 s | 0 | 72,500; 69,800 |

A limit of 500 ms made a quarter of the 429s late in the model, and took 2.6 s on a busier host, so it was dropped. **The 2 s are marginal:** the late calls are those of the onset's first second, before any is shed. I had expected the controller to be the whole fix, and the heap was half of it.

After a 5 s outage at 3,000/s on five cores, the Go SDK's longest wait was 2.9 and 2.0 s before the heap changed, with 30% of the CPU in page faults.
With 48,000 Solana or 21,000 Base payments a second for 6 s on five contended cores, p99 was back below 200 ms within a second of the end. Policy edits took up to 0.9 and 1.5 s. In another such Solana run, the slowest of 341 freezes took 622 ms, and the next 483 ms.

**Not shown:** 90% of the best rate in an overload, except in the model; outages of 10 and 40 s on real nodes.

## What a review found

Each fault was found by reading or by restoring a test of admission, and shown in a test before its fix. The first three need a shared connection, as behind a proxy.

| Fault | Measured | Change |
| --- | --- | --- |
| An admin's role was cached for each wallet, so a first freeze queued with unknown callers. | 15 and 16 of 20 freezes shed | The role covers the business, and each kind of unknown command has its own flow. |
| A removed agent shared a flow with its business's new wallets. | 17 of 20 first payments shed | The cache remembers denials. |
| A conflict or a 429 evicted a role. | 3 of 20 shed | They leave the cache unchanged. |
| One forwarded connection could take its peer's whole memory. | The next connection was shed. | A connection's part is nested in its node's. |
| The limit on unread answers reset whichever stream wrote next. | The reading stream was reset. | It resets the largest. |
| The first Base window was too small at a latency of 356 ms. | 23 shed at 87% of the capacity | 80 instead of 64 |
| One shed call made an outage's backlog an overload. | 0.9 to 1.4 s of 2.5 s of work served | No overload starts within 2 s of an outage. |

With the last change, the longest wait after a 5 s outage was 1.36, 1.87 and 1.94 s, against 1.75 and 2.10 s. On a busy host it was 2.33 against 4.14 s. One leader had won most shards, and held 9,500 of 15,000 calls.

**The onset stays marginal.** A late call's first copy is shed after 0.7 to 1 s, and a forwarded hedge then takes 1.2 to 1.9 s, although the queue allows 600 ms. Whether the link or the verification takes the rest was not traced. No variant beat the host's noise, so none was kept:

| Variant | Late calls of the first second's 36,000, in each run |
| --- | --- |
| None | 0, 1, 4, 8, 14, 205, 499, 9,698 |
| Start the overload once a backlog has grown for 400 ms | 48, 125, 769, 2,357 |
| And shed a payment's waiting copies with it | 21, 351, 2,985 |
| And instead shed a waiting payment's hedge on arrival | 0, 9, 21, 179 |

**A runaway waits in its client.** At 20,000/s for one wallet, the median rose steadily to 1.2 s in 6 s, and even a 429 took 770 ms. The 4,096 calls in flight were about 240 ms of work, so the leader shed only 5%. An invented 429 would improve only the generator's report, since the SDKs retry until their timeout.

## The interval between blocks

`peak.json`, in µs of CPU for a payment. The last release took 2,100 to 2,220.

| Variant | CPU | p50, ms | p99, ms |
| --- | --- | --- | --- |
| No interval | 2,450 | 4.9 | 23 |
| 4 ms | 2,050 | 6.8 | 26 |
| 8 ms, each node in its own phase | 2,140 | 10.3 | 70 |
| 8 ms, on the wall clock's multiples | 1,560 to 1,800 | 9.4 to 11.0 | 16 to 54 |
| The same with 5 shards instead of 32 | 1,460 | 9.5 | 17 |
| The same with `GOMAXPROCS` 2; 1 | 1,750; 1,140 | 11.5; 16.7 | 21; 72 |
| The same, with a further worker only after 1 ms; 3 ms | 1,760; 1,880 | 11.4; 15.6 | 21; 28 |
| The same, flushing only when no task runs, or after 1 ms | 1,840 | 12.8 | 23 |
| The same, sleeping 150 or 300 µs before each flush, while the disk was slow | 2,110; 1,960 | 21; 20 | 38; 37 |
| The same, writing short peer queues from the flush | 1,630; 1,770 | 9.3; 11.2 | 19; 30 |
| **10 ms, with the ticks in phase** (measured with those writes) | 1,330; 1,390 | 11.5 | 21; 23 |
| 12 ms | 1,290 | 12.3 | 20 |

Only the common phase and the interval helped, so the scheduler is otherwise unchanged. The goal of 60% of the CPU at a p99 of 20 ms is narrowly missed here, at 60 to 62%.
At 8 ms a node still made 37 flushes and 9 syncs for each interval, because the leaders' steps drift apart after the cut. One thread shows that a third of the rest is the cost of using several.
The interval adds about 7 ms to the median of `wide-area.json`, whose p99 by second went from 225–251 to 247–287 ms.

At 32,000 to 40,000/s on 16 cores, a connection's reader took 4.8% of the nodes' CPU on a stream and 8.5% with single HTTP/2 calls, its writer 2%, and answering 2%.

## A new leader without a new payment

Measuring the base latency only with new payments left it at zero until the first one, and a node counted as busy against that zero. In `TestRandomFaultsInSlowClusters` seed 5, a new leader's oldest calls were all
rejections, at 0.6 s each. Its window stayed at 34 for 25 s, so the retries behind them never reached the log, and ten valid payments expired. Until the first new payment, the test for a busy node now uses the latency of all calls. 40 seeds pass.

## Limits of a node

A business may use a third of each resource below. A call that has waited 1.5 s for one gets 429.

| Resource of a leader | Limit |
| --- | --- |
| Reads; lists; long polls and reads of events | 3,072; 256; 32,768 |
| Building a page, or an answer with policies above 16 KiB; parsing such a body | 3 each. The business's next waits 1 s for each 16 MiB of this one. Answers have a burst of 4 MiB. |
| Agent rotations, reconciliations, and votes on large or many pending changes | 768 wallets or payments. Removing a key precedes its sender's other rotations. |
| Wallet creations | 192 batches of 64 wallets |

Beyond these limits on memory, a call gets 429 without waiting:

| Resource of a node | Limit |
| --- | --- |
| Unanswered payments; other unanswered calls | 128 MiB each. A client's connection may take almost half of what the others have left, also through another node. |
| Unread responses above 16 KiB | 128 MiB, and a third of that for one business |
| Bodies above 16 KiB on connections that have completed a call with a role | 128 MiB, and a third of that for one IP address |
| Such bodies on other connections | The same, separately. An admin's call with `Cuvane-Body-Hash` can use the row above at a node that has a replica of its shard. |
| Large messages that wait to be forwarded to one peer | 4 MiB |

| Item | Limit |
| --- | --- |
| Concurrent HTTP/2 calls | 1,024 on a connection. With 65,536 on a node, a connection that has a call and more than an equal share of the room up to 131,072 gets `REFUSED_STREAM`. |
