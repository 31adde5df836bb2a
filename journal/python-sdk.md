# The Python SDK

## Problem

Most agents are written in Python, and their only integration was an MCP tool that could not POST. A purchase written from the API's manual took 45 lines, and had no failover, receipts or signature check. Without receipts, one node's false refusal can cause a second payment. The SDK had to make every check of the other two, synchronously and asynchronously, on `httpx` and `cryptography`, without a Go program.

Unless stated otherwise, the figures are from eight cores of a busy AMD EPYC host, shared with five nodes, with Python 3.11 and httpx 0.28.

## One implementation for both interfaces

| Option | Verdict |
| --- | --- |
| Generate the synchronous code from the asynchronous | Not built. Hedges, a relay's hold renewals and the refresh of manifests run beside the call, so the synchronous side would need threads and locks of its own. |
| Generators that yield their I/O to two drivers | Not built, for the same reason: both drivers would schedule. |
| Run the asynchronous client on one background event loop | Chosen. It also works inside a running loop, as in a notebook. A forked process must connect again, and an inherited client says so. |

The scheduler is a third implementation of the [retry state machine](client-flow-control.md), and passes its vectors.

## HTTP/1.1, with one transport for each connection

The first plan was httpx's HTTP/2. Its streams take turns at one read lock, and a stream that holds the lock blocks on the socket although another's response is already buffered. This is the time of one read beside long polls of 3 s, in single runs:

| Long polls | HTTP/2 | HTTP/1.1 |
| --- | --- | --- |
| 0 | 4 ms | 4 ms |
| 1 | 4 ms | 6 ms |
| 2 | 2,804 ms | 8 ms |

So two payments that wait for approvers would stall all others. Payment streams need a full-duplex request, which httpx lacks. An HTTP/2 client of our own on `h2` would have both, and was not built.

httpx's own pool took 1.3 ms of CPU for a read with one connection, and 1.7 to 1.9 ms with 96. The SDK instead keeps a stack of transports with one connection each. It closes spare ones after 5 s, and reads the other nodes' manifests on connections that it does not keep. A lane has 64 calls in flight instead of 4,096, so that a client stays below the usual limit of 1,024 file descriptors.

## Each change's own gain

| Change | Before | After |
| --- | --- | --- |
| A wallet builds at most 128 payments at once. A burst of 15,000 on Solana, one run each: | 5,113 signed and 9,887 unknown after 35 s, in 25,184 attempts | All signed after 19.5 s, in 15,096 attempts |
| Keccak-256 from OpenSSL 3.2 or later. CPU for a payment on Base, alternating: | 3.61, 2.92, 2.78 ms | 1.53, 1.55, 2.18 ms |
| `sniffio` is a dependency. CPU for a payment on Solana, one run each, with its absence simulated: | 1.32 ms | 1.03 ms |

The first version built every payment of a burst at once, as the other SDKs do. At Python's rate the bytes then expired in the queue, and were sent, rejected and built again until the calls timed out.

httpx imports `sniffio` about 18 times for a request, and no longer installs it. Python does not cache a failed import.

## What `cryptography` lacks

- **Keccak-256.** An older OpenSSL leaves it to 40 lines of Python, which the tests compare with SHA3-256 under that padding.
- **Recovery of a secp256k1 key.** A plain ECDSA verification would accept a flipped recovery ID, which the chain rejects. The recovered key is a sum of two products, and OpenSSL computes that sum when it verifies under the signature's commitment as the public key. So one verification checks both, and no scalar multiplication is in Python.
- **ZIP 215.** OpenSSL decides first, and Python's integers recheck only what it rejects.

`coincurve` and `pycryptodome` have the first two. Each would add a native package to every agent's environment.

## The tools take their purchase ID from the application

A model that chooses the ID can invent a new one after a timeout, and pay twice. `create_tools` therefore binds one ID. The tools return errors as results, because a framework's own text for an exception does not say whether money may have moved.

## Measurements

| | Python, sync | Python, async | TypeScript |
| --- | --- | --- | --- |
| Solana: client CPU for a lone payment, ms | 2.5–3.4 | 2.3–2.8 | 3.4–3.6 |
| Solana: its median latency, ms | 3.7–5.6 | 4.1–4.8 | 4.9–5.4 |
| Solana: payments a second, 256 at once | | 783–838 | 930–1,016 |
| Base: client CPU for a lone payment, ms | 3.6–4.3 | 3.6–3.8 | 4.8–5.7 |
| Base: its median latency, ms | 6.7–8.1 | 6.5–7.1 | 6.7–8.4 |
| Base: payments a second, 256 at once | | 454–524 | 298–320 |

These are three runs of [`benchmark.py`](../sdk/python/tests/benchmark.py), with Python 3.11, Node.js 20 and a fixed blockhash. One client process and five nodes, with their data in memory, shared eight cores of a busy AMD EPYC host. With OpenSSL before 3.2, Python's rate on Base is about half.

## What limits the rate

One interpreter thread. In a profile of Solana payments, httpx and its libraries took most of the time, and the two Ed25519 operations under a tenth. A process that needs more should be several processes.

## One set of scenarios for three SDKs

Each SDK had its own fault tests, so a check could be missing from one unnoticed. The scenarios in `sdk/python/tests/scenarios` call a small driver process for each SDK. They are in Python because its CI step already has the three toolchains, a cluster and forging proxies. A data format for scenarios would have needed an interpreter and gained nothing.

They found no fault in an SDK. To see that they can fail, each of these was disabled in all three SDKs:

| Disabled | Scenarios that failed |
| --- | --- |
| The check of receipts | Forged refusals and failures, altered receipts, and a receipt of the earlier epoch |
| The pinned manifest | Nodes that hide an epoch |
| Reading the chain after an answer of a later epoch | An open client follows the epoch |
| Learning other nodes | Two nodes are killed |
| Comparing a stored payment's intent | The resumed payment, in all 12 cases |

The first version let each worker pay until the slowest had advanced. On a loaded machine the fast ones then made the test's work unbounded, so each now has a fixed count.
