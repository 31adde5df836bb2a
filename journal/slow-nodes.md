# Routing around slow nodes

## Problem

One disk at 100 IOPS took p99 from 100 ms to 200–900 ms, and a node's return shed calls. Leadership followed three separate rules (congested, distant,
overloaded), none of which saw a disk or a cold cache. Signers were those that had acknowledged first, which says nothing once a round starts together with its entry.

Figures are single runs on five 8-core virtual machines with a 3 ms round trip and two generators. The hosts took 0 to 16% of a node's CPU, and this cluster
reached a p99 of 100 ms at about 36,000 Solana payments/s. Unless noted, Solana ran at 28,000/s over HTTP/1.1, and Base at 10,000/s.

## One quantity, measured twice

**For signers, the fast mask shares are the probe.** Every replica sends one for every seal, after it has received, stored and applied it. So the leader times
all four followers, chosen or not, without a message and without having to try a slow one again.

**That cannot place leaders.** A slow leader sees four slow followers, and if only one shard is busy nobody observes its leader. Each node therefore reports
its own latency. A false report can attract or repel leadership, as it could before.

| Option for leaders | Why not, by reasoning |
| --- | --- |
| Load in inverse proportion to latency, as before | A node three times as slow keeps 8% of the calls, and so decides p99. |
| A threshold | A node that is slow because it leads is healthy once it does not, and so oscillates. |
| A weight with additive steps | Small weights swing by large ratios, as after an outage. |
| The lower median as the reference | Two idle nodes make the other three look slow, and then get all shards. |

The weight is multiplicative, and both its reference and its cap are upper medians, so three operators always share the leadership.

## Choosing signers

Separate runs of 14 s differed more by their hosts than by any setting. So one run of 90 s at 36,000/s changed the setting every 3 s.

| Spread | Decay, ms | Hedge | Leader signs | Mean p50, ms | Mean of each second's p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.25 (kept) | 100 | Mean + 4 deviations | Nearly always | 46.6 | 96 |
| 1 | 100 | The same | The same | 48.0 | 102 |
| 0.25 | 10 | The same | The same | 48.8 | 98 |
| 0.25 | 100 | 55 ms later, about as before | The same | 50.8 | 120 |
| 0.25 | 100 | Mean + 4 deviations | Only if quickest | 46.3 | 103 |

Only the hedge's gain is clearly above the noise. It hedges under 1% of the rounds. An earlier request for plain shares cannot gain the same,
because clearing waits for the paused operator too.

## Results

| Fault | p99 before, ms | In the first second | Afterwards | Longest, ms |
| --- | --- | --- | --- | --- |
| One disk at 100 IOPS | 37–65 | 399 | 40–119 | 513 |
| The same on Base | 47–61 | 433, then 253 | 48–90 | |
| One node on half its cores | 56–133 | 77 | 50–123 | 179 |
| 5% loss on one node | 51–70 | 238 | 63–94 | 462 |
| The same on Base | 75–96 | 119, then 280 | 90–137 | 491 |
| A silent node | 64–83 | 480 | 48–181 | 518 |
| Its return after 20 s | 48–141 | 113 | 44–152 | 184 |
| Both on Base, 10 s apart | 41–70 | 445; 97 | 50–110 | 458 |
| Two disks at 20 IOPS, two runs | 42–89 | 531; 704 | 93–315; 88–1,372 | 569; 1,850 |
| The same on Base | 60–80 | 526 | 99–234 | 704 |
| 15% loss beside 400 ms delay | 48–59 | 2,826 | 264–1,649 | **4,200** |
| The same over HTTP/2 | 51–64 | 851 | 464–808 | **2,130** |
| The same through the Go SDK, 20,000/s; 4,000/s | 36–49 | 426; 553 | 225–618 | 1,000; 667 |
| The same on Base | 50–98 | 684 | 288–632 | 1,000 |

None of these runs shed a call. Ranges are over seconds. 595 of 390,000 calls took over 2 s in the first bold row, and 5 in the second. The generator hedges at
most 5% of the calls to a node that still answers, so others wait for TCP; that this explains all of them was not shown.

## Failures and wrong guesses

- **I expected packet loss to show in the peers' round trips.** At 5% it added about 2 ms, because a busy connection repairs a loss within a round trip. The node kept
  leading, and p99 stayed at 240 ms: a client's connection is idle, and waits 200 ms, then 400, then 800. Four losses in a row, which 15% gives to one call in 2,000,
  cost 3 s. That fits the calls of 2.3 to 2.8 s in final-check.md. Nodes now read their loss rate from the kernel, and ask it not to back off.
- **A stalled Base round blamed all three signers,** because none can answer without the others. The next round then took the two that had not failed, one of them the second
  slow operator, and the hedge budget ran out. Two slow disks cost up to 2,670 ms and 2,687 shed calls. Blaming only the slow signer, with a free hedge, gave 704 ms and none.
- **A lossy link is often silent for 400 ms.** A healthy node then reached fewer voters than its peers, and gave up all its shards for a second. That now takes three reviews.
- **One early run with two slow disks shed 84,000 calls,** with a p50 of up to 1 s. The slow nodes' event loops were not blocked. Two later runs shed none, on code that differed in
  admission and in the log's cache, and the cause was not found.
- **With a third operator down as well,** leaders changed up to 35 times a second. That is outside the promise, and was left.

## Clearing with two operators down

The wait for mask shares rises from 5 to 26 ms, and package `fork` takes 8% of the CPU, nearly all to sign and verify heads. A replica signs one head in each tick of
20 ms, and a certificate needs the last of three, which explains 15 ms. Signing more often would trade that time for CPU, so it was left.

## Balancing

Operators used to take turns, and each moved one shard in 2.5 s. Now all nodes compute the whole plan. Five nodes were balanced 2 to 3 s after the load began, with
two to five transfers. In `TestLargeClusterSettlesSoonAfterTheLoadStarts`, a model in which moves take no time, the busiest of 20 nodes ended at 1.18 to 1.34 times
a lower bound, and the busiest of 40 at 1.08. That bound is the leader of the largest business, which has 9% of all calls in scale-out.json.

## Three operators alone

A checkpoint needs three signers, because two may be dishonest. So the third operator can only replay a log. Archives may have left for cold storage, and a log kept without
limit would let one dead operator fill the other four disks. The log is therefore kept until free space falls to `min_free_percent`.

## The rules

Work follows one quantity: the time that a node needs to receive an entry, store it and answer. A slow disk, a lack of CPU, a bad link and a backlog all raise it.

| Decision | Measurement | Rule |
| --- | --- | --- |
| Who signs | Every replica answers every seal with its fast share, and the coordinator times that. An overdue answer counts at once. | The three lowest latencies, each times a random factor, so that equal nodes share the work. The coordinator's own counts half. A round is hedged after the mean time of rounds plus four deviations. |
| Which mask shares | The same | Plain shares are requested ahead while the fourth replica is much slower than the third. |
| Who leads | Each node reports its own health, because a slow leader makes all its followers look slow. | A slow node resigns. For balance, all nodes compute one plan from request rates and past latencies, and each carries out its part. Three followers depose a leader whose owed work makes no progress. |

The election timeout of 200 ms measures silence. It does not run while votes are being synced, and it grows with the round trip and while most peers' messages are late. While a leader is known, it is at least 2.5 round trips to the nearest quorum, because congestion control can stall a link for two. A follower's pre-vote counts as one of them. `core/replica/candidate.go` has the rules.
