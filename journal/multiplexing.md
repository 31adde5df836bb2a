# Many calls on one connection

**Problem.** With HTTP/1.1, each waiting call needs a TLS connection. Four Go SDK clients at 3,000 payments/s never
recovered from a 5 s outage of two-core nodes: 20 s after it, 58,000 calls still waited, and handshakes were 54% of a node's profile.

## Candidates

`BenchmarkPayment` in `internal/node/server`, with `GOMAXPROCS=4`: the server's CPU for one call from 2,000 callers, with a backend that
answers every 5 ms. The callers have either a connection each, like many small businesses, or four together, like a gateway.
The machine was shared and busy, so only the ratios count. Commit d171f02 has the three losers.

| µs for each call | 2,000 connections | 4 connections | Allocated |
| --- | --- | --- | --- |
| HTTP/1.1 | 57, 53, 55, 59 | | 0.9 KB |
| HTTP/2, the server of `net/http` | 169, 134 | 81, 83 | 7.1 KB |
| A batch call that streams its answers | 98, 96 | 80, 68 | 6.4 KB |
| A stream of our own frames | 54, 53 | 30, 32 | 2.5 KB |
| **HTTP/2, our streams on the codec of `golang.org/x/net`** | 84, 79 | 58, 60 | 3.5 KB |

I had expected to keep `net/http`, which is the least code. But as the SDKs' default it would have made their calls almost three times as costly.

The batch call does not bound connections: a batch holds one until its slowest answer, and in a stall all are slow.

The stream is the cheapest, though the prototype has no limits or timeouts and its client is much lighter than `net/http`. It would need a
client in each SDK, and HTTP/1.1 beside it for proxies and large bodies. Users without an SDK would gain nothing. Its 27 µs are
6% of the cluster's 470 µs for a payment. HTTP/2 won because curl, Node.js, Go and load balancers already speak it.

On five 8-core machines at 40,000/s, HTTP/2 and HTTP/1.1 cost the nodes the same: 473, 462 and 473 µs a payment against 465, 458 and 474.
The p99 was 57, 92 and 61 ms against 83, 91 and 57, which the hosts' noise explains. A generator needed 2 connections to a node instead of 300 to 700,
and 220 µs a call instead of 160. So HTTP/2 buys stability, not throughput.

| Change, by itself | Without | With |
| --- | --- | --- |
| The server yields before a write, so that more answers join it (deleted) | 58, 60 µs | 59, 61 µs |
| The Go client joins its writes: the generators' CPU for a call | 228, 227 µs | 216, 220 µs |
| The same: the nodes' CPU for a payment | 473, 476 µs | 462, 473 µs |

The runs without joined writes also lacked the [lazy deadlines](http.md#deadlines-packets-and-the-encoder), which HTTP/2 calls do not use.

**An early response.** The RFC lets a server reset a request that it has answered without reading it. The curl that I tried then dropped
the 413. Without the reset it waited for two minutes. The reset now follows after 250 ms.

## The retry budget

A backoff cannot both spare the nodes and notice the heal: 30,000 calls that each retry within 2 s are 15,000 rounds a second. So the calls to a
shard queue for one budget. Time earns only probes, and an answered retry earns eight more, so 30,000 calls start within five round trips.
I did not measure other factors. The budget is for each shard because elections end shard by shard.

A shared connection adds a failure: after a partition TCP retransmits ever later, and all calls wait with it. Pings would cost every idle
client a packet a second. A node answers within 2 s, so the client instead drops a connection that is silent for 2.5 s after a call.

Seconds from the heal to the last waiting call's answer, at 3,000/s, one run each:

| Chain, nodes that remain, Go SDK clients | 2 s outage | 5 s | 10 s | Restart of all |
| --- | --- | --- | --- | --- |
| Solana, three with 8 cores, 4 clients | 0.8 | 0.9 | 1.1 | 1.8 |
| The same, one node with 27% steal | 0.9 | 1.1 | 1.7 | |
| The same with 31% steal, 1,200 clients | 1.1 | 1.3 | 2.03 | |
| Solana, three with 2 cores | 1.9 | 3.9 | 6.6 | |
| Base, five with 8 cores | 0.8 | 0.9 | 2.3 | 4.1 |
| Base, three with 8 cores | 1.0 | 2.2 | 4.1 | |

Apart from the 2.03, each miss came with 429s: the backlog exceeded what the nodes admit. Three two-core nodes cleared about 7,500 Solana payments a second,
and three 8-core nodes about 10,000 on Base. In one more Base run, two operators died when the cluster was 14 s old. Its stock ran out after 57,000
payments, and under the backlog it then signed fewer than 300 a second. The TypeScript SDK has the same rules and was not measured under load.

## Handshake storms of the old SDK

The same load from the previous Go SDK, after a 5 s outage of three two-core nodes:

| The node | Handshakes' share of its profile | Signed each second in the next 10 s |
| --- | --- | --- |
| Without a limit | 54% | 4 |
| Queues handshakes for a quarter of its cores (commit b359aad) | 50% | 55 |
| Also accepts nothing while they queue | 30% | 1,100 |

Wrong guess: that limiting the computation was enough. The queued connections filled the listener, so each new one closed the one whose turn was next.
Only a connection that waits in the kernel is free. Two-core nodes still do not catch up while that load lasts; 8-core nodes answered all waiting calls in 2.0 s.
I did not run the 8-core nodes without the limit. Its price is that a new connection of a well-behaved client waits behind a storm.

## The end of a stream

- **Status 1 closes the stream:** send further items on another. The node answers what it has read, and ends the response. It follows the end of the request, a frame of under 8 bytes, 2 idle minutes or a shutdown.
- A malformed (408), forged (401) or oversized (413) item fails alone. An item without an answer has an unknown outcome.
- Read the answers. A connection with 15 MB of unread ones, or less on a node that has many such connections, loses the stream that has most of them.
