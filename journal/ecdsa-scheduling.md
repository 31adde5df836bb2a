# Sharing a node's cores between ECDSA and Solana

## Problem

Beside a Base overload, Solana's p99 was 58 to 66 ms instead of 17 to 21 ms. ECDSA ran on workers for half
of the cores, at niceness 10, and its tasks counted toward the pace of passes.

The runs below pin each of five nodes to 4 cores of one virtual machine, and the generators to 4 more. Other
jobs used the remaining cores and the same disk. Latencies are p50/p99 in milliseconds.

## Cause

An execution trace of one node (3 s, 2,700 Solana and 3,000 Base payments offered a second) showed:

| Suspect | Finding |
| --- | --- |
| Workers hold Go processors | **Yes.** No processor was idle for 84% of the time, and then Go polls the network only every 10 ms. A worker ran 15 ms on average between two yields. A link's writer waited 0.9 ms for a processor on average and 9 ms at p99, and a payment needs about twenty such hops. Niceness cannot help, because Go's scheduler does not know it. |
| ECDSA raises the pace | **Partly.** Without that, Solana went from 32/115 to 26/94 (one run each). With the pool below, it was 14/22 against 10/20. |
| Garbage collection | **Little.** Two mark phases of 80 ms in 3 s, 2 ms of assists, and no pause above 1 ms. |
| Mutexes held by workers | No: 38 ms of waiting in all, in a later trace, and 4 ms of it in the pool. |
| ECDSA frames ahead of consensus frames | Not measured. The large messages have their own connection. |

## Options

With 2,700 Solana payments a second, which alone had 6/18. One run of 5 s each:

| Option | Solana | Base, signed a second |
| --- | --- | --- |
| As it was | 32/115 | 1,259 |
| Four workers with four extra Go processors, at niceness 10 | 30/69 | 1,638 |
| The same, with a kernel time slice of 100 ms | 31/74 | 1,527 |
| The same, with `SCHED_IDLE` | 13/38 | 889 |

Wrong guess: I expected extra processors and niceness to give the kernel the decision. Only `SCHED_IDLE` did.
It was not chosen: it has no minimum share, and the collector has to wait for every thread, so on a busy machine one
starved worker would stop the whole node. Niceness 10 already had that effect on ECDSA itself: beside eight busy loops on
two cores, the first Base payment took more than 30 s. At normal priority it took 3.2 s.

The choice is `elasticPool`. After each task, a worker reads the number of running and runnable goroutines, and
stops if no processor is idle. A quarter of the cores are exempt, so Base cannot starve. It needs no timer, no
feedback loop and nothing from the kernel, and it replaced the rule that kept workers from key generation.

One run switched its parameters every 3 s. It had 1,500 Solana payments a second, which alone had 5/13, and 2,500 Base
payments offered. Each cell lists the seconds measured:

| Workers | Solana | Base, signed a second |
| --- | --- | --- |
| Two, counted in the pace (like the old design) | 32/91, 30/94, 29/97, 31/88 | 1,587 to 2,266 |
| One | 10/21, 9/24 | 922 to 1,019 |
| Elastic, no processor kept idle | 12/26, 14/52 | 1,568 to 1,877 |
| **Elastic, one kept idle** | 11/43, 10/18, 9/19, 10/22 | 1,029 to 1,277 |
| Elastic, two kept idle | 7/15, 7/19, 8/21, 7/14 | 1,115 to 1,267 |
| Elastic, one kept idle, counted in the pace | 14/22, 14/21 | 1,388 to 1,425 |

**The price is Base's peak rate:** a core stays idle, and the passes batch less.

At first that price was paid always. Base alone at 1,300/s showed no gain from the pace or from fewer flushes (12.2 to 12.7 cores),
so I removed both. That was wrong at the limit. With five threads a node on 24 shared cores and 2,800/s offered, signed a second:

| | One processor kept idle | None |
| --- | --- | --- |
| No pace, a flush after each task | 1,083 to 1,554 | 1,332 to 1,499 |
| A pace of 1 ms, and no flush by a busy worker | 1,361 to 1,664 | 1,849 to 2,047 |

So a node keeps the processor idle, and ECDSA out of the pace, only for 10 s after it has signed a Solana round. One Solana
payment in that time therefore lowers Base's peak rate by about a quarter on such nodes, and by less on larger ones.

## Garbage

Precomputation allocated about 700 KB a signature. Its 790 KB messages, OT batches and workspaces now come from pools, and
the transport reuses a large payload that the handler does not retain. The first version erased a buffer by assigning a zero
value of a type parameter, which allocated another buffer; a profile showed it, and a test now does. Its gain in latency was not
measured by itself.

## Cold start

A new cluster at 1,300/s, with five threads a node on 24 shared cores. The p99 of the first 4 s, two runs each:

| Variant | p99 |
| --- | --- |
| Base OTs on demand | 298, 570 |
| On demand, and pools grow by one for eight uses | 494, 420 |
| Base OTs ahead of the load, with that growth | 37, 51 |

The slower growth shows no gain by itself here. It was kept because growing by one for each use computes 10,000 extra
correlations, about 5 s of CPU, in the first second: at 1,500/s, with the base OTs done, a new cluster had a p99 of 309 and 382 ms
with that, and 37 and 59 ms with the slower growth and the change above together.

A node now starts the base OTs on all its connections when it learns of a Base wallet, and on each new connection
afterwards. After a restart of the whole cluster, the first payment still starts them.

A channel restarted after 5 s without progress, so one whose peer needed longer never finished. The timeout now doubles, up to 40 s.

## Stuck rounds

The independent check suspected that an empty hedge budget leaves a round to its 5 s timeout. A simulated burst of 128 payments
showed that a signer's power loss or wipe does not: the coordinator sees those, and hedges without the budget. A lost message
between two signers did, and missed P5. A round now counts as lost, and is hedged without the budget, once a round that started 500 ms
later has finished. A plain age limit was not tried, because it would hedge every round of an overloaded node.

## Result

Five threads a node on 24 shared cores, alternating runs of 3 to 7 s. The new build also has other changes of the same day, among them the admission controller.

| | Before | After |
| --- | --- | --- |
| Base at 1,500/s, warm: p99; CPU a payment | 120, 225; 12.0, 12.6 ms | 35, 47; 10.1, 10.7 ms |
| The same on a new cluster: p99 | 1,130, 1,473 | 37, 59 |
| Base at 3,500/s offered: signed a second; p50 | 1,258; 608 | 1,977, 2,081; 292, 274 |
| Solana at 2,000/s beside a Base overload; alone it has 6/11 | 29/72 | 10/19, 12/52 |

Solana's p99 still rises by about 10 ms, and its median doubles. The cores are then busy, and Base's ledger, HTTP and TLS work has the same priority as Solana's.
Five 8-core machines were not measured. There, each bulk connection must carry about 47 MB/s each way at 3,000/s, which may bind before the CPU does.

## On five 8-core machines

The tunnelled network binds, at 100 to 115 MB/s from each node, with about a third of the cores idle. One run each, of 18 to 25 s:

| Build | Offered | Signed a second | Waits over 2 s |
| --- | --- | --- | --- |
| Before this entry's changes | 3,000 | 1,550 | 292 |
| With them | 3,000, and twice 2,300 to 3,000 | 1,050, 1,180 and 1,300 | 4, 3 and 13 |
| A round is not lost while its signers finish earlier ones | 2,300 | 1,540 | 0 |

The rule for lost rounds assumed one queue. With one slow link, other signers finished later rounds first, so every round behind that link was hedged
without the budget, at 324 KB each. Asking only whether the *same* signers had finished a later round failed the simulation's test of lost messages.

Solana's p99 beside that overload is 153 ms instead of 36 ms. Both share the saturated network, where no scheduler in the node can help. Not tried: limiting the bulk connections' rate.
