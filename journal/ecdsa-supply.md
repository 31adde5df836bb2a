# A cheap supply of ECDSA correlations

## Problem

Five 8-core machines signed 1,990 Base payments a second, and three 970. Of a signature's 324 KB, 308 KB were the oblivious
transfers (OT) that make DKLs23's correlations. [internal/crypto/supply/README.md](../internal/crypto/supply/README.md) has the protocol that replaced them,
and [supply-review.md](supply-review.md) its review.

| Option | Bytes a signature | Verdict |
| --- | --- | --- |
| **The other three operators multiply, and a stock bridges outages** | 1.7 KB | Built. It takes 15 µs of CPU a signature (`BenchmarkBatch`: 1.26 ms for 512 correlations). |
| Honest-majority presignatures | | All five must sign. Binding them to three leaked the key in a prototype. |
| Wider SoftSpoken, silent OT | | OT extension is 4% of the bytes. |
| Cheaper two-party multiplications | 95 to 210 KB | A weaker functionality than the proof needs, or a conjecture. |

## Decisions

- **Acknowledgements carry Alice's own label.** With only Bob's, he could repeat it and have a delayed acknowledgement count for a new order.
- **No process IDs on reconnecting.** A batch ID exists only in two processes' memory, so the lists of batches imply them.
- **A batch is expanded at its first use,** in the engine. An expansion job would need a message to Alice and one more state in which a session waits.
- **Demand is counted from applied seals,** for all voters of the shard. A node's own sessions would give a slow node, which is rarely chosen, no stock for the outage in which it must sign everything.
- **The stock stays in memory.** 1 GiB covers 23 minutes at 3,000 a second, so the encrypted stock on disk was not built.

## From the first run to the goal

Five separate 8-core machines, whose tunnelled network carries about 128 MB/s a node and doubles its round trip from 40 MB/s.
`base-sustained.json`, one run of 14 to 30 s for each figure. The builds were not alternated, and other changes to the node
landed between most rows, so only large differences mean much.

| At 20,000 a second | p50, ms | p99, ms | Shed | MB/s a node |
| --- | ---: | ---: | ---: | ---: |
| The engine behind one mutex | 209 | 790 | 5% | 56 |
| Session messages in an inbox, and one lock for a batch of rounds | 96 | 470 | 0.5% | 65 |
| The same build, with no growth of the stock | 68 | 338 | 0.1% | 36 |
| No goroutine waits for the engine, and growth pauses after a slow run | 51 | 153 | 0 | 55 |
| All ready steps are handed out at once | 47 | 98 | 0 | 56 |
| Payments' bytes are charged to growth, and rounds start early | 47 | 88 | 0 | 44 |

- **The mutex was my wrong guess.** The engine is busy for a third of the time, so I replaced the old mailbox with a lock. A trace showed two
  goroutines blocked on it at any time, and the consensus readers had been among them. With an inbox that the current holder drains, blocking fell
  from 1.98 to 0.18 s a second.
- **Taking 16 steps for each turn at the engine** was the next limit, with a fifth of the CPU idle. At 25,000 a second, two builds that differed only in
  this took 100 and 40 ms for the signing stage.
- **Growth competes with payments.** A pause that follows the duration of runs is too coarse with ticks of 20 ms: growth still took about 17 MB/s.
  It stays for slow links, where it has only a unit test. Charging payments' bytes to a fixed budget did the rest.
- **Early rounds** for ECDSA were not measured alone. They remove a special case.

The last build then held a p99 of 76 ms for ten minutes. A first attempt at that run filled its 8 GB disks after about 565 s.

What remains is flat. A payment takes 970 µs of CPU at 20,000 a second and 765 µs at the limit of about 31,000: 22% the signing steps, 15% the ledger,
12% HTTP, 8% the engine's serial part and 3% the supply. The goal of 40,000 would need nearly all 40 cores, of which the tunnel takes a sixth.
Not tried: a hash in place of the two points Γ (96 bytes and two curve checks fewer for each message), and reusing the 16 KB that a payment's sessions allocate.

## With two operators down

| At 3,000 a second | Result |
| --- | --- |
| OT at 160 signatures a second, to save stock | p99 of 180 to 250 ms in each second, against 55 to 78 without it. Its 790 KB messages delay everything, for 5% more cover. Deleted. |
| No stock, and hedges at the price of FROST's | 130 to 960 signed a second, and 861 waits over 2 s |
| No stock, and a hedge costs 50 times as much | About 1,000 a second, and 27 waits over 2 s |
| That, with the end of the stock announced to all nodes 300 ms ahead (4,000 wallets) | About 940 a second, and none over 2 s |
| No stock and a 5 s outage, with and without the old window of 128 rounds | 15,510 and 15,441 signatures in 24 s. The window stays deleted. |

I first deleted the rule against a hedge with the same signers and added nothing. The second row is the result. A price in the one budget seemed to replace the rule,
but with stock and slow links, 8 payments then took 24 rounds in the simulation. So the rule is back, as a price that no budget affords. The runs above were made without it.

Several bulk connections for each pair were not tried: OT already sends 85 to 97 MB/s a node, and the limit of this network is for each node.

## What is still short

Solana's p99 at 3,000 a second is 26 ms alone, 45 ms beside 10,000 Base payments a second, and 228 ms beside a Base overload. None of its payments is shed, but
both chains share the log, the links and the cores, and admission keeps 100 ms of work in flight for the peak rate. Each commit then takes 28 ms. To hold Solana at twice its
p99, admission would have to limit Base to about a third of its peak while Solana payments arrive. That was not built.

Without stock, clients that retry their 429s lower the rate further: to 410 a second in the black-box check, where calls waited up to 15.6 s, and below 300 after a
10 s outage. The likely cause is that forwarded calls take the bytes that OT needs, but no run has isolated it.

## Size of the pool

| | |
| --- | --- |
| Size | 20 minutes of the recent peak rate, whichever two operators fail, up to `base_stock_mib` (1,024, which is 23 minutes at 3,000/s). The peak is measured over 5 s and halves each hour. A node that restarts or takes over replicas learns it from three other operators. An idle cluster holds 4,096 signatures. |
| Refill | Used values are replaced at once. Beyond that a node's pool grows by up to 375 MiB a minute, for 33 MB/s each way, and more slowly while the network or the nodes are busy. |
