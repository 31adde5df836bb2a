# A backlog of waiting calls stopped signing

**Found by** the [black-box check](../../blackbox-check.md) and the [final measurements](../../final-measurements.md#three-times-capacity). After an outage, or at three times the
capacity, nodes signed almost nothing for seconds, and calls got 503 after 2 s instead of a prompt 429. **It is partly fixed:** signing goes on, but some calls still wait over 2 s.

**Cause.** A node held up to 65,536 calls of clients and as many of peers, each with a goroutine. Go's scheduler has no priorities, so each step of consensus waited
behind them. Shards took up to 170 ms for an input, admitted payments timed out, and their retries kept the backlog. The shards and the signing had 13% of a profile.

In the SDKs, each call whose hedge waited for the retry budget woke every 400 ms. With 67,000 waiting payments, a profile of the Go SDK was led by timers.

**Fix.** A node limits the payments that it holds for each chain, and the connection's reader sheds the rest. Calls of keys without a role have a small limit of their own,
so that they cannot fill that one. In the SDKs, only calls that can make progress without an answer poll.

**Measurements.** Five nodes with `GOMAXPROCS=2` and ten shards shared five cores of a busy host, and could sign 10,000 to 14,000 Solana payments a second. The loads are scaled
to that. A generator on two other cores sent calls that it had signed ahead, over HTTP/2. It hedged after 400 ms and obeyed `Retry-After`. Each figure is one run's longest wait after the fault, in seconds.

| Case | Before | After |
| --- | --- | --- |
| 45,000/s for 6 s, no retry of a 429 | 6.1, over 11 | 3.4, 1.8 |
| The same: answers with 503; median time to a 429 | 41,000, 530,000; 275, 1,224 ms | 983, 0; 29, 17 ms |
| 3,000/s, three nodes paused for 10 s | Over 12 | 5.7 |
| 3,000/s, all killed and three started after 9 s | 8.6 | 3.8 |
| 8,000/s, three paused for 5 s | Over 14, 15.7 | 13.6 |
| The same: signed in the first 3 s | 221, 38 | 18,063 |
| 11,000/s, two nodes killed | 3.2 | 2.2 |
| 3,000/s over HTTP/1.1 from the generator of 3908c69, three paused for 5 s, four cores: longest call, with the outage | 7.4 | 8.2 |
| Base without IFMA at 1,500/s, about its capacity | 0.2, 0.4, 0.5, 1.9, 3.2 | 0.8, 3.0, 3.1, 3.6, 4.0 |
| The same at 1,200/s, six runs each | 0.2 to 0.3 | 0.1 to 1.9 |

With two nodes killed, one call of each run took over 2 s; that was not traced. The HTTP/1.1 clients caught up in both runs. Nothing ran on separate machines.
Without IFMA, the later builds were slower in most runs, also in those that shed nothing. They contain other changes too, and the cause was not found.

A limit of 900 ms for each core gave 3.6 s in the first case, and 300 ms gave 1.3 s. The latter would shed a burst of 1,000 Base payments on two cores, which are signed within a second. So it is 600 ms.

**Regressions.** A model that tested admission found two ways in which one wallet's burst shed other businesses.

- A leader counted all forwarded payments as one business. A forwarded call now says whether its connection is authenticated, which adds a byte to peer protocol 9.
  A node that lies gains nothing new, since it can authenticate a connection by repeating a client's call.
- Repeats of accepted payments are never shed, so they filled the whole limit. Businesses that hold little may now exceed it by an eighth.
  Beside 12,000 repeats, 4 or 5 of 350 other payments got 429 before, and none in five runs after. Two attempts still shed some: to discount the largest business,
  because new connections split a burst between two shares, and to reserve an eighth for all payments that are not repeats.

**What remains.**

- A backlog [drains only with spare capacity](retries-sustain-backlog.md).
- Until an overload is detected, a payment can be admitted too late to finish, and gets 503 (`server.TestOverloadOfSlowCPUsAdmitsNoPaymentThatTimesOut`).
  Without IFMA, hedges also took over half of the admissions.
- A new connection waits behind other clients' handshakes (`connlimit.TestHandshakesAtAFullPortDelayNoNewClient`).

Both tests are expected to fail.

**Cost.** A burst above about 2,000 Solana or 800 Base payments for each core gets 429, even if the node could have signed it in 1.5 s.
Such a burst on new connections can shed other new connections' payments, and one of repeats can shed its own business's other wallets.

**Tests.** Those of `node/server/backlog_test.go` and `node/admission/limiter_test.go`, `client.TestPaymentSetsNoTimerWhileItsHedgeWaitsForTheBudget`, and TypeScript's `execution.test.ts`.

A model that tested admission saw light wallets of a bursting business get 429 beside two other bursts. No fix was tried.
`server.TestSeveralBurstsShedNoLightWalletInTheShareOfTheFirst` is expected to fail, also for new connections.

**Later.** d6d1f4d0 removed `TestSeveralBurstsShedNoLightWalletInTheShareOfTheFirst`. It replaced admission: `intake.TestCommandDoesNotStartAfterItsTimeout` covers late starts, and the [known issues](../../../docs/known-issues.md) have the waits that remain.
