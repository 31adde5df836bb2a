# A window without an estimated base latency

**Problem.** The [window](flow-control.md) estimated its base latency from its own payments. That took samples, a test for saturation, a flag for new payments and a fallback, and three patches.
At three times the capacity on five shared cores, 2,252 of 195,000 calls still took over 2 s.

**Method.** Five nodes on five cores, 36,000 payments a second for 5 s, and a client that hedges after 400 and 800 ms. Other jobs saturated half of the machine, and in the first run page faults took
up to 70% of the nodes' CPU. Each figure is one run, and the runs did not alternate.

## Decision

Each completion is replaced by target/latency payments, at most four. The target is 100 ms, plus ten lowest round trips or, if that is more, four times the latency that the CPUs cannot explain.
Only the size is remembered, so no wrong estimate can last. The file has 73 lines instead of 110.

| Rule | Longest answer; late calls | What the nodes' metrics showed |
| --- | --- | --- |
| The estimator | 3.4 s; 2,252 | Idle nodes aimed at 500 ms, so the overload began with windows of 550 to 750. |
| A base that moves only to stay between two bounds | 2.9 s; 135. 3.1 s; 1,054 | Windows of 80 and 1,800 side by side. My explanation is that one stall raised one leader's base for good. |
| No base; six times a round trip **and a log write** | 9.0 s; 105,000 | Windows above 7,000. A write's measured time grows with the load, so the target followed the latency. The model could not show that. |
| Round trips only, and a call's wait at an earlier leader counts | 1.70 and 1.96 s; 0 | After an outage, 411 stored retries took a window from 200 to 3,231 in one tick. |
| **And growth of at most four; the whole backlog starts an overload** | 1.55, 1.52 and 1.69 s; 0 | |

The first two of those runs signed 46,000 and 49,000 payments, and the two before 71,000 and 64,000. Their p50 before the overload was also 34 instead of 20 ms, so the host was busier, but I did not separate the causes.

For the model's tests, a call may now wait 1.6 s less the latency and the queueing delay, instead of less twice the latency. In an overload it may wait half of that, about 690 instead of 600 ms.

**Round trips of 70 ms on cores that other jobs oversubscribed about nine times.** Of 26,000 calls at 3,000/s, the estimator shed 0, 0, 459, 0 and 0. With six round trips, as in the table, the new rule
shed 0, 956, 1,085 and 2,355 in alternating runs. With ten it shed none in three runs, but one of them had a p99 of 2.8 s, against at most 1.6 s for the estimator. This needs a repeat on a quiet machine.

**Weakness.** Slow disks on busy CPUs matched neither term, so the target [now allows for log writes](bugs/elections/late-answers-after-cuts-in-a-row.md).

## Against the goals

| Case | Result |
| --- | --- |
| 15,000/s for 6 s on three cores that complete about 5,900/s | 5,700/s completed: 3,200 in the first second, and over 90% from the third. p99 was normal 1 s after the end. Freezes and other edits took up to 0.98 s, not 0.5 s. 27 of 120,000 calls missed the 2 s. |
| 36,000/s on five cores | Reading and parsing the calls takes 14% of the CPU, mostly for those that are shed. The nodes signed about 10,000/s, and 14,000/s once the flood had ended. |
| Outages of 2, 5 and 10 s at 3,000/s, through the Go SDK, on five cores | Longest wait 1.5 s; 1.6 to 1.9 s (3.1 s before); 3.2 s. |
| Of 40 s | The backlog of the SDK's 30 s took 6 s. The checker found no wrong refusal. 339 payments ended as `canceled`, which I did not trace. |

After the long outages the nodes signed about 9,000/s for two seconds, and 20,000/s later. Nearly all shards had moved to the node that returned, because the other two counted as behind.

## Reads

A read waits for the records of earlier seals. Barriers in that wait counted toward the limit of 16, so the 17th waited twice: 1.08 s at openings of 0.6 s in the simulation. Only those without a read index count now.

The server's seven semaphores are now resources of the intake, with its mutex, tick and role cache. A penalty ends at the nearest tick, so one below 10 ms, for 160 KiB, is dropped.

## The 403s of the load generator

The checker was wrong. After 100 rejections, [one covers a key's requests for 5 s](rejected-requests.md), even once the agent has its role again. No overload is needed: an agent at 300/s whose role lapses
every other second gave 1,246 wrong refusals, and now gives none. The error advised signing again at once, which cannot help, so it now names the interval.

## Lines

| Without tests | 6de847a | Now |
| --- | ---: | ---: |
| Node: admission or intake, and the server's limits | 1,582 | 1,321 |
| Go: retries of the SDK and the generator | 1,089 | 1,563 |
| TypeScript | 718 | 1,086 |
| Total | 3,389 | 3,970 |

**The goal of fewer lines is missed by 581,** and [chunks](bounded-entries.md) add 440. I removed only the class for uploads and Go's heap. The other rules that I read are the bounded queues,
which the release lacked, or each have a test from a real failure.
