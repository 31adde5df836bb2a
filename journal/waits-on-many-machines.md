# Direct rounds, the planner and admission on many machines

## Questions

None of the changes since c8d825a9 has run on separate machines, whose network, disks and hosts differ from one machine's.

1. Which rate do five 8-core machines hold for two minutes at a p99 of 100 ms, in one city and at 30 ms, beside c8d825a9? Where does a payment wait?
   What do a new virtual machine's first heap, a disk of 3,000 IOPS and a distant fifth operator cost?
2. What do clients see when two machines fail at half and at 90% of saturation, under twice the saturation rate, and beside a slow machine?
3. Do twenty machines with a million wallets sign three times what five do?

The first two need five nodes and three generators. The third needs twenty nodes and eight generators.

## Setup

Shared 8-core AMD EPYC virtual machines with a tunnelled network, round trips of 2 to 3 ms and syncs of 0.4 to 1.2 ms. The sets of five had IFMA, and the twenty had not.
*Steal* is the range over the nodes. Each run below has a new cluster, three to seven generators with `--transport stream --clients 16`, and a checked history. None broke P1 to P4. Only the trace of collections and the profiles come from runs without a complete check.
For 30 ms, each node delays all that it sends by 14 ms, so a client's round trip is 16 ms.

Five properties of these machines change the figures:

| Property | Effect |
| --- | --- |
| **The hosts' other guests** | One build had a median of 35 ms at 60,000 a second with 1% of steal, and saturated near 95,000. An hour earlier, with up to 18%, it had 65 ms and 75,000. **Single runs a few minutes apart cannot show a gain of 15%.** |
| A node gets at most 5.9 of its 8 cores | The tunnel takes 0.5. One core stays idle even in an overload, while the node's threads wait 2 s a second on run queues. The guest kernel is set to pack threads onto few cores, which is the likely cause. |
| The data volume is a loop device | A sync took 5.5 ms there and 1.4 on the root disk, and the median at 60,000 a second was 122 ms against 65. **All other runs here use the root disk.** [The earlier entry](limits-on-many-machines.md) probably did not, so part of its "waits" were that device. |
| The root disk is 91% full | The nodes evicted history at once, until the last series set `min_free_percent = 2`. The effect was not separated. |
| TCP uses BBR | See [Between regions](#between-regions). |

## One payment through every queue

A temporary build timed each hand-off, at 65,000 Solana payments a second with ordinary rounds and 1 to 9% of steal. These are means in ms.
*Weighted* weights each wait by its length, which is nearer to what a payment meets in a burst.

| Wait | Mean | Weighted | Times in `reserve` |
| --- | ---: | ---: | ---: |
| A shard waits for a worker | 0.8 | 2.4 | 3 |
| Its pass | 0.1 | 1.6 | 3 |
| A message waits for the flush and the link's writer | 1.0 | 3.5 | 2 |
| The network, from that write until the peer has read it | 3.9, with the clocks' error | | 2 |
| A log write waits for the flush and the sync before it | 1.7 | | 1 |
| The sync | 1.2 | 2.4 | 1 |
| **Sum** | **15.4** | | Measured: 14.6 |

The stages took 10.3 (`verify`, half of it the wait for a block), 14.6, 6.6, 14.2, 11.6 and 3.9 ms. So no queue stands out: half of a stage is the tunnel, and the rest is a dozen waits of a millisecond.
A batch runs for 0.1 to 1.4 ms, and a runnable goroutine waits 0.2 ms.

**The p99 is the garbage collector.** At that rate, seconds without a collection have a p99 of 43 to 55 ms, and seconds with one 100 to 220. A collection marks 320 MB for 90 to 130 ms, on two cores,
and write barriers take about 0.6 more. That leaves 3.1 cores for a load of 4.9, and each of a payment's waits on that node then takes 15 to 30 ms. With a million wallets, marking takes up to 0.4 s.

## What failed

| Attempt | Result |
| --- | --- |
| Shard passes and flushes ahead of batches (d73d6b0b1) | The first pair of runs showed 52 ms against 61, **and that was the hosts.** On quiet ones both had 35 ms. At 95,000 a second it had 166 ms and shed 14,731 calls, against 98 and none, probably because each pass took less input. |
| The same, with a step's wait counted 3 or 8 times | 180 and 155 ms at 95,000, with more steal. Weight 1, which is today's order, had 97. 92b981b28 reverts both. |
| The flush ahead of all tasks; 12 or 7 threads; 10 shards | Medians of 64, 67, 54 and 54 ms against 61: within the noise |
| Direct rounds in one city | At 65,000 a second the medians were 37, 40 and 45 ms against 41 and 40. But 2 to 3% of the rounds are closed, mostly in collections. At 95,000, two of three runs shed, against none of two. On Base at 45,000, the seconds' p99 was 93 to 355 against 88 to 206. |
| 8,192 nonces for each signer instead of 2,048 | No difference |
| `GOGC=4000` on machines that had never used 13 GB | **A collapse at 65,000 a second, with waits of 16 s.** New pages took a further 1.2 cores, or about 3 s a gigabyte. Clients' queues and hedges did the rest. |
| Steal beyond 12% counts as a delay (175d964c, reverted) | At 45,000 a second, a p99 of 117 and 146 ms against 166 and 258, but the runs without it had more steal. With it, leaders later changed 93 times in two minutes, and a failover at half load broke P5. That it caused those is not proven. |
| A heap that may double at each collection, instead of growing by a quarter | Over 120 s at 65,000 a second, a p99 of 196 ms against 242, with steal of up to 35% in both. Without any bound, 124 against 98. Neither is a result. |
| A window that keeps the peak rate of the last second | Three survivors signed no more, and it failed `TestWindowRecoversFromABurstOfRetries`. |
| New calls queue for at most 1.2 s | In the model a flood's late 429s fell from about 430 to 25 at a latency of 10 ms, and by a tenth at 110. It is a further term that does not remove the cause. At 1.1 s, cold starts shed. |

## What changed

| Change | Cause | Its own gain |
| --- | --- | --- |
| The kind of round follows the distance | A peer's round trip follows the lowest recent samples, and under a lasting load all of those have waited. From about 50,000 a second it exceeded 6 ms in one city. The distance now subtracts both ends' queueing, down to the connection's lowest sample. | That of ordinary rounds in the table above |
| A node's delay excludes its own load | The planner used the same round trip. And a saturated node here "loses" 30% of its cores, which counted as 10 ms of delay. So a busy 0.4 s moved all of a node's shards to its equals. The tolerated loss is now 36%. | Twenty nodes at 60,000 to 200,000 a second: 22 changes of leader instead of 63, in one pair of runs. The price is that a node with 20 to 30% of steal may keep its shards. |
| Base's window is at most a third of a signer's open members, which are now 8,192 | At twice the saturation rate, windows reached 19,000, and signers abstained beyond their 4,096 members. That left cores idle, so the windows grew further. | Offered 112,000 a second: 53,000 signed, no abstention and 869 waits over 2 s. Without it, 31,000 and about 33,000, with 15,772 and 23,660 such waits. A third of 4,096 signed 52,000 with no late call, on quieter hosts, but by estimate three survivors at 30 ms would reach only 24,000. |
| A work queue's turn ends after eight batches for each core | A returning replica prepared all its entries in one turn, while its peers' fork checks waited for its shards. | Two nodes of one core return after 18 s, at 5,000 a second on one machine. The longest wait was 716, 785 and 805 ms, against 972, 850 and 927. The slow seconds lasted longer in two of the three pairs. |

A returning node of one core still answers a fork check only after about 0.4 s. By reading, each of its 32 shards applies 256 KiB in a pass, and an answer needs a whole cycle of those.
With eight cores, `unmask` rose from 55 ms to about 90 during a return. Smaller passes for a replica that lags were not tried: a busy shard's follower might then never catch up.

## Between regions

About every 10 s, BBR [cuts a connection's window to four packets](bugs/elections/leaders-change-under-bbr.md). Twenty links do that in turn, and a direct round needs several. These runs alternated, for 24 s at 30 ms:

| p50 / p99, ms | BBR | CUBIC | Reno |
| --- | --- | --- | --- |
| Solana, 30,000 a second | 76 / 130 | 73 / 106 | 74 / 106 |
| Base, 10,000 a second | 89 / 174 | 87 / 119 | |

The runs with BBR also had more steal, up to 9% against 5%. The node does not choose the algorithm, because BBR is the better one on a link that loses packets, and an unprivileged process often may not choose CUBIC.
The manual recommends it instead. The tables below use CUBIC.

With the round trips of `regions.json`, 10 to 40 ms, and 30,000 Solana payments a second, the median was 67 ms and the p99 132, at 5 to 17% of steal. c8d825a9 had 116 and 187, at 11 to 37%.
Base at 10,000 had 93 and 276, while two nodes lost half of their CPU to the host, and led nothing.

## Two minutes on five machines

fd968803, which counted steal as a delay, on the five quietest of ten machines. The build without that was not run for two minutes. The hosts were busier than at any earlier time, so **every target was missed, and no rate was shown to hold 100 ms for two minutes.** Each column is one run.

| Offered a second | Solana 45,000 | 70,000 | Base 25,000† | Base 40,000 | Solana 30,000, 30 ms | Base 10,000, 30 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Signed a second | 43,532 | 67,385 | 24,282 | 38,691 | 29,087 | 9,886 |
| The limit, with the client's round trip, ms | 9 | 9 | 11 | 11 | 62 | 77 |
| Half / 99% / last, ms | 25 / **103** / 476 | 67 / 299 / 1,300 | 41 / 131 / 784 | 66 / 208 / 654 | 77 / **137** / 508 | 93 / **182** / 1,120 |
| `verify`, `reserve`, `sign`: means, ms | 4, 6, 2 | 11, 17, 6 | 4, 8, 11 | 8, 12, 21 | 3, 34, 2 | 1, 34, 19 |
| `seal`, `unmask`, `open` | 6, 5, 1 | 16, 16, 4 | 8, 7, 1 | 12, 10, 3 | 0, 20, 1 | 0, 21, 1 |
| Machines' own p99: best / worst | 58 / 115 | 189 / 804 | 75 / 134 | 143 / 242 | 99 / 132 | 125 / 145 |
| Cores, %: programs / kernel / idle | 38 / 23 / 32 | 45 / 22 / 21 | 38 / 21 / 28 | 46 / 22 / 22 | 37 / 22 / 32 | 31 / 22 / 35 |
| Steal, % | 2 to 11 | 5 to 38 | 9 to 22 | 3 to 21 | 2 to 16 | 5 to 23 |
| CPU for a payment, µs | 421 | 307 | 735 | 539 | 593 | 1,549 |
| Shed | 0 | 1,011 | 0 | 0 | 0 | 0 |
| Changes of leader | **93** | 74 | 34 | 25 | 58 | 87 |

† For one minute.

On the same machines, c8d825a9 had a median of 34 ms at 45,000 a second, with 359 µs and 2 changes of leader in a minute. A generator lagged by 0.8 s, so only its nodes' own p99 is comparable: 69 to 110 ms.
At 30 ms it had 135 / 296 ms, over 15 s. **So the latency between regions has halved, and the rate at 100 ms in one city has not measurably risen.**

The last were last because of their hosts or a collection. With 1% of steal, f1139c19 had a p99 of 106 ms at 30 ms over 24 s, and 86 to 91 in most seconds. What stands in the way:

1. **100,000 a second is above saturation,** which was about 95,000 on the quietest hosts. That takes 300 µs a payment from the 5.7 cores that a node gets.
2. **Collections,** which put the p99 above 100 ms from about 60,000 a second on quiet hosts.
3. **Bursts of steal.** A node gives up all its shards after 0.4 s of it, and gets them back later. Counting the steal probably added changes, but an earlier build had 44 in two minutes too.

## Faults

Two nodes fail for 8 s. Saturation was taken as 78,000 a second in the first series, and as about 92,000 in the others. **Each row is one run.**

| Fault and rate | Steal, % | Longest wait, s | Over 2 s | Shed | 99% of the 429s, ms | Most changes of a shard's leader |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| **99571bb8** | | | | | | |
| Kill at 39,000 | 0 to 15 | 0.75 | 0 | 0 | | |
| Pause at 39,000 | 0 to 6 | 0.98 | 0 | 0 | | |
| Kill at 70,200 | 0 to 4 | 1.5 | 0 | 166,145 | **321** | |
| **8e4580c1** | | | | | | |
| Kill at 47,000 | 0 to 16 | **1.4**† | 0 | **5,155** | 983 | 2 |
| Pause at 47,000 | 0 to 17 | **1.2** | 0 | **1,746** | 117 | 2 |
| Kill at 84,600 | 0 to 4 | **2.2**† | **19** | 344,514 | **921** | **3** |
| No fault, but 188,000 for 8 s | 0 to 27 | **3.8**† | **45,749** | 698,120 | **1,924** | 3 |
| **f1139c19 at 30 ms, with BBR** | | | | | | |
| Kill at 45,000 | 0 to 1 | 0.97 | 0 | **846** | 51 | |
| Pause at 45,000 | 0 to 1 | **1.16** | 0 | 0 | | |
| Base, pause at 25,000, with 0.5 s of stock | 0 to 1 | **8.6** | **6,988** | 197,998 | 1,814 | |
| **fd968803** | | | | | | |
| Kill at 40,000 | 2 to 26 | **2.3** | **62** | **19,122** | 1,936 | **3** |
| Base at 30 ms, the same pause | 7 to 37 | **2.4** | **5** | 228,043 | 1,103 | |

† A generator lagged by 0.3 s, or by 0.85 s in the overload. That one generator had 43,996 of the late calls, and the two with the least lag 18 and 307.

- **Three survivors sign 68,000 a second between collections, and 57,000 on average,** which misses the target of 90%. Each collection stalls all three, and then shrinks their windows for half a second.
- **An overload keeps its rate:** about 98,000 a second of 188,000, and the p99 was normal after 3 s. In a run without generator lag, at 156,000, 0.5% of the 429s came from the queue, and 79 calls took up to 2.05 s. All began in the first second, when a burst may queue for 1.4 s.
- **The first Base run** had 2,000 payments in each leader's log when the stock ended. 62c01c14 lowers the window ahead of that, as in the second. Without a stock, nearly all calls are shed either way.
- **One node at half of its CPU** led nothing within a second. The median of the seconds' p99 rose from 50 to 84 ms, and in a noisier run from 75 to 140, with one wait of 1.05 s. The target was a rise by half.
- **Ten steady minutes** at 35,000 a second had a p99 of 87 ms, moved no replica, and shed 8 calls. Leaders changed **92** times, 8 of them in the last third, while one node had 25% of steal and another's rose from 6 to 29%.
- **A new virtual machine** held 65,000 a second for two minutes while its heap grew to 8.9 GB. Nothing was shed, and the longest wait was 0.99 s.
- **Disks of 3,000 IOPS and 125 MiB/s** gave medians of 23 ms at 3,000 a second, which took 2,900 of them, and 58 ms at 30,000. The p99 was 127 ms, at 5 to 42% of steal.

Two further fault runs at 30 ms did not finish their check, and are left out. Partitions, rebuilds, drains, power losses, replacements and forwarded calls were **not measured** here.

## Twenty machines

`scale-out.json` with 64 shards, 12 s at each rate, and the planner's change. The five ran `sustained.json` on five of the same machines. Load is continuous, so the table gives single requests and each machine's own p99.

| Offered a second | Five: 35,000 | 65,000 | Twenty: 60,000 | 120,000 | 160,000 | 200,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Median, ms, against a limit of 9 | 41 | 173 | 27 | 52 | 90 | 126 |
| The seconds' p99: best / median / worst | 55 / 111 / 170 | 240 / 406 / 649 | 53 / 69 / 88 | 109 / 307 / 1,044 | 231 / 309 / 360 | 267 / 655 / 1,246 |
| Machines' own p99: best / worst | 74 / 129 | 330 / 878 | 32 / 73 | 84 / 1,852 | 148 / 317 | 219 / 1,344 |
| Shed, % | 0 | 0.4 | 0 | 0.3 | 0 | 0.2 |
| Cores, %: programs / kernel / idle | 52 / 22 / 24 | 72 / 18 / 8 | 36 / 24 / 34 | 46 / 24 / 24 | 54 / 23 / 19 | 61 / 21 / 15 |
| Steal, %: mean / worst | 2 / 9 | 2 / 3 | 6 / 27 | 5 / 48 | 5 / 31 | 4 / 19 |
| CPU for a payment, µs | 667 | 465 | 1,202 | 738 | 616 | 532 |
| Changes of leader | 0 | 0 | 0 | 8 | 5 | 9 |

No replica moved. Offered 240,000 in an earlier run, the twenty signed about 208,000, and 3,866 calls took over 2 s while a generator lagged by 0.7 s.

**Twenty machines saturate at three times the rate of five, but keep 100 ms only to about twice.** Two things stand in the way:

1. **Collections.** A node with 250,000 wallets has a live heap of 1 GB, and marks it for 70 to 430 ms every 6 to 9 s. The heap extends only with spare capacity, which every collection of a peer takes away, so that interval did not grow within a minute.
2. **The worst host.** Among twenty, some machine always had 19 to 48% of steal, and it usually had the worst p99.
