# One retry state machine for all clients

## Problem

The Go SDK, the TypeScript SDK and the load generator each had their own retries and hedge budgets, so the benchmarks measured a client that nobody runs.
After a 5 s outage at 3,000 payments/s, calls waited 2.0 to 2.7 s. They slept for `Retry-After` beside idle nodes, and a call that was only queued at a busy
node was hedged twice.

## Design

`lib/retry` has no I/O and no clock. TypeScript has a port, and both pass `testdata/vectors.json`, whose expected outputs were written without running the code.
The rules are in [the manual](../docs/go-sdk.md#retries-and-hedging). Answers pace the retries, as acknowledgements pace TCP. A retry keeps its signed
timestamp, by which nodes order calls, so it needs no further field.

Longest wait after the outage, in seconds. Five nodes share five hardware threads, three are paused and one returns. Four Go SDK clients send 3,000/s.
All rows have the same nodes, with `core/intake`.

| Client | 5 s outage | 10 s outage |
| --- | --- | --- |
| 6de847a | 2.49 | |
| At most 64 calls in flight for each shard | 2.24 | |
| **At most 4,096** | 1.94, 1.46 | 2.71, 2.65 |

A trace of the 10 s run shows 22,000 retries within the quarter second of the first answer. The nodes then answered 37,600 calls in 2.3 s, with 8,500 429s and no
idle interval. Only more capacity shortens that. Wrong guess: that a small window would help, by avoiding the 429s. I did not trace why it lost.

| Option | Why it lost |
| --- | --- |
| A window that shrinks with each 429 or 503 | On paper: calls that always fail, such as Base payments without stock, would hold all its slots. So a first attempt never waits for a retry. |
| Any keep-alive frame prevents a hedge | On paper: a leader without its peers sends them too. A frame now says whether the node completes payments. |
| Hedge only past a silent node | On paper: a dishonest node could answer all calls but one. Any call is hedged after 1 s, so such a node now costs 1 s instead of 0.4 s. |
| In an outage, probe with the oldest call | A TypeScript test failed: once the outage outlasts the timeout, that call ends before its answer can resume the others. |
| One count of retries for all causes | A TypeScript test failed: a failover waited behind 300 calls with 503s. |
| One queue for all payments to a shard | On paper: a runaway wallet fills it. Letting light wallets overtake would starve the queue in an overload, so a wallet's excess gets another queue. |

The code did not shrink. Go's retries had 1,095 lines in two packages and now have about 1,570 in three; TypeScript's went from 719 to 1,085. They now include the queues.

## Streams

A payment never waits for a stream. It is a single call until the node's first frame has arrived, so no timeout has to detect a proxy that buffers.
A process with one payment opens none. Of 100 payments in a row, with either SDK:

| Between client and node | Single calls |
| --- | --- |
| HAProxy with HTTP/2 on both sides; nginx 1.22 with `grpc_pass` | 2 |
| HAProxy with HTTP/1.1 to the node; nginx with `proxy_pass`, buffered or not | All |
| Any of them before a node of 6de847a | All |

`net/http` ignores a canceled context while the request's body blocks, so an item's timeout never ended its stream. `httppool.TestKeepAliveFramesDoNotProlongAnItem` found that.

## Limits and timeouts

| Situation | Reaction |
| --- | --- |
| A large response keeps arriving, at 4 KiB a second or more | Does not end the attempt. Hedges until three nodes have begun the response, and cancels all but the fastest after 800 ms. Pages of `All`, events and audit records start at 100 items, and grow as the link allows. |
| A long poll, a creation of wallets, or the upload of a body above 16 KiB (1 s for each 16 KiB, up to 20 s) | Probes the node's `/healthz`, and hedges only if a probe has no answer for 600 ms, or 1 s during a change, beyond the last probe's latency (up to 2 s) |
| Every node has failed | Starts again after 100 ms |

A client has a queue for each shard and kind of call: payments, reads, changes and long polls. So a freeze never waits behind
payments. A wallet's payments beyond 512 at once go to a further queue, so a runaway agent does not delay the others.

| Limit of each queue | Beyond it |
| --- | --- |
| 4,096 calls in flight, except long polls | Calls wait, oldest first |
| 65,536 waiting calls | A call ends at once with `ErrUnavailable`, and with `ErrOutcomeUnknown` if it changes state |
| 32 retries after a 503, and 32 other retries or hedges, since the last answer | Calls wait, and one is retried every 100 ms. Each answer resumes the 32 oldest, or two after a 429. |

A client opens one HTTP/2 connection to a node for each 1,024 concurrent calls, and resumes TLS sessions. It replaces a connection
that delivers nothing for 2.5 s after a call. Bodies above 16 KiB have their own connection. If a node or its proxy has only HTTP/1.1, it opens up to 1,024 connections to it.
Only 896 waiting payments then get a long poll. The others are read every 10 s.
A second payment to a node within 5 s opens a payment stream in the background, which closes after 5 s without payments.
Payments are single calls until the node's first frame arrives, so none waits behind a proxy that buffers the stream or forwards it over HTTP/1.1.
