# Peer transport

## Problem

At 100,000 payments/s, several hundred thousand small messages a second cross the peer links, and a
whole payment may cost about 250 µs of CPU. A lost leader must be replaced within 2 s, so a broken link
has to be noticed and repaired in a fraction of that.

## Design

TCP and `crypto/tls`, with three connections for each pair of nodes. `Send` appends to the link's buffer and
`Flush` wakes the writers. Whatever is queued during one write leaves in the next, so there is no batching timer.

QUIC and gRPC were not built or measured. The three lanes already avoid head-of-line blocking where it
matters, and nonce pools need a connection's exact start and end, which gRPC hides.

## Measurements

`go test -bench Burst -cpu 4 ./internal/node/transport`: bursts of 200-byte messages over loopback, each
awaited before the next. CPU time is for both ends. The machine was a shared 32-core AMD EPYC virtual
machine. Each cell is the range of three alternating runs, and each variant removes one mechanism.

| CPU µs per message, in bursts of | 1 | 16 | 1,024 | Allocations for 1,024 |
| --- | --- | --- | --- | --- |
| As built | 67 to 77 | 6.1 to 6.3 | 0.74 to 0.81 | 16 |
| One frame for each message | 66 to 74 | 6.4 to 7.0 | 1.34 to 1.48 | 2,057 |
| No socket buffers, so one system call for each TLS record | 70 to 83 | 5.7 to 6.9 | 1.02 to 1.06 | 16 |

One link carried 1.9 to 2.1 million messages/s in bursts of 1,024.

- The cost is in the write, not in the message: about 70 µs for a burst of one, including the wake-ups of three idle
  goroutines. That is far more than expected, and it means that how often the node calls `Flush` matters more than
  anything in this package.
- Frames that hold many messages save 44% in large bursts, because the reader allocates once for each frame.
- The socket buffers save 23% in large bursts and nothing measurable in small ones.

## Reconnection

The node with the higher ID dials, so two connections never race. The other node opens a short connection to
introduce itself, which wakes the dialer and gives it a new node's address. `BenchmarkReconnect` measured
7.3 ms from a node's start to three open lanes (mean of 20, loopback).

Linux repeats a lost SYN after one second, so one attempt at a time would leave a healed partition unused for up to
that long. Attempts therefore overlap, one every 50 ms. This gain is **not measured**: the benchmark
dropped SYNs with a socket filter, which the test machine's kernel does not support. A test with a proxy that
discards data covers the idle timeout and the reconnection, but not packet loss.

## Closing

The ceremony's last message must arrive although its sender exits. Closing a socket that has unread input
resets the connection and can discard output that is still in transit. So `Close` sends the queue and `close_notify`, and waits up
to 500 ms for the peer to close first.

## Limits of links and ports

| Peer link | Value |
| --- | --- |
| Keepalive; timeout without input | every 250 ms; 1.5 s |
| Reconnection attempts | every 50 ms, and every second after 5 minutes; at once when the peer announces itself |
| Largest message | 16 MiB |
| Uplink | 100 Mbit/s for admin changes of 2 MB, which the leader sends to four nodes while the shard's payments wait |
| Send queue of one connection | 64 MiB; a full queue closes the connection |
| Large messages and long queues, for all nodes of one operator | 512 MiB |
| Unauthenticated connection | 16 KiB and 2 s; 256 at a time from one host, 2,048 in all |

A node divides its limit on open files (`ulimit -Hn`), so that incoming connections cannot take the descriptors of its
storage or its peer links. It needs a limit of 256 to start, at least four for each shard, and 46,072 for the maximum of API connections.

| Use | Share | At most | With a limit of 1,024 |
| --- | --- | --- | --- |
| The state's files | 1/4 | 1,000 | 256 |
| Reserve for logs, merges of key files, archives and outgoing connections | 3/8 | 8,192 | 384 |
| Peer port | 1/8 | 4,096 | 128 |
| Metrics port | | 16 | 16 |
| API port | The rest | 32,768 | 240 |

On a full port, a new connection closes another. A connection is *authenticated* once it has completed a signed call or a peer handshake.

| The port has | The connection that is closed |
| --- | --- |
| An idle authenticated API connection, and less than a quarter that are unauthenticated | The one that has been idle longest |
| Otherwise, an unauthenticated connection that is 3 s old | The oldest one |
| Otherwise, no handshake on a quarter of the unauthenticated ones | The oldest of those. If its group is below the mean size of the groups without a handshake, the oldest of the largest such group. |
| Otherwise | The oldest of the largest group of unauthenticated ones, which may be the new one. A group has one IPv4 address or IPv6 /64, and all or none of it has begun a TLS handshake on the API port. |

The API port replaces at most a tenth of its connections each second, not counting those that have begun no handshake. Further clients wait in the kernel's queue.
