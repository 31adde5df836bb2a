# A Base overload delayed Solana on starved CPUs

**Found by** a model that tested the admission fixes. Five nodes and the load generator shared five cores, with a client for each chain.
Beside 9,000 Base payments a second, the longest of 4,000 Solana payments took 2.3 and 3.9 s. With 6bd499d it took 0.98 and 0.39 s.

**Cause.** Base's window [no longer shrank](../admission-and-retries/window-stays-shrunk.md) in an overload, and its admitted payments share the CPUs with Solana's.
Latencies above 400 ms then drew hedges, and up to 27,000 calls [waited in a leader](../admission-and-retries/backlog-starves-consensus.md).

**Fix.** While Solana is in use, Base's window is halved up to three times if the *demand* exceeds it: the rate of first attempts times the latency of admitted
payments. A smaller window raises neither factor, so it cannot sustain itself. One business counts for at most its share.
With the bounded backlog, four runs took 0.31, 0.80, 0.36 and 0.28 s, and 6bd499d between them 0.53, 0.45, 0.56 and 0.50 s.

That generator needs three of the five cores and also carries the peer links. While the host was busy, single runs of 6bd499d took up to 4.9 s, and of earlier versions of this fix up to 6.6 s.

| Attempt | Result |
| --- | --- |
| No allowance for slow operators | 2.1 and 6.0 s |
| A constant quarter of the window | It helps, but quarters Base's rate wherever waiting limits it. |
| Only the bounded backlog | 1.9 to 4.2 s |
| Halving as soon as the demand fills the window | In the model, random arrivals at 87% of the window were shed. |
| Predicting the latency from the running cost | It covers the onset, but the model shed a steady load after a cold start. |

**What remains.** The window is full before a completed payment shows the overload, as in 6bd499d. In a model whose CPUs are 27 times too slow, Solana then waits 2.7 s.

**Cost.** Base signs less in such an overload: on two cores, 5,700 and 7,400 payments in 5 s instead of 11,300, with an earlier version of the fix.
The window is whole again about a second after the overload.

**Tests.** Those of `node/server/isolation_test.go`. `TestOnsetOfABaseOverloadSparesSolanaOnStarvedCPUs` is expected to fail.

**Later.** d6d1f4d0 removed `TestOnsetOfABaseOverloadSparesSolanaOnStarvedCPUs`. Its successor is `intake.TestBaseOverloadSparesSolanaOnStarvedCPUs`.
