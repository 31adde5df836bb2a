# The clients' CPU

## Problem

The Go SDK took about as much CPU for a payment as all five nodes, and the generator shares the nodes' cores in most measurements.

All figures are from 16 hardware threads of a busy host with IFMA, shared with five nodes. `ed25519.Verify` took 60 to 70 µs there. The workload is `sustained.json` with
9,000 wallets, for 4 to 6 s. The SDK's figures include the generator around it.

| µs for each call, three alternating runs | 6de847a | Now |
| --- | --- | --- |
| Go SDK, 4 clients, 15,000/s | 269, 264, 259 | 133, 123, 122 |
| Generator, 1 client, 22,000/s: `http1` against `stream` | 90, 79, 83 | 51, 50, 49 |

So the generator fell by 40%, not by half. Over `http1` it still takes 82 µs. With 32 clients, a write carries few payments: 81 µs at 22,000/s, and 52 at 45,000/s.

| Change, by itself | Without | With |
| --- | --- | --- |
| SDK: streams and `lib/retry` | 289 | 231 |
| One signature on package `curve` instead of `crypto/ed25519` | 27, and 43 in the profile, with its cache of keys | 11 |
| One verification likewise, by the same equation | 79 | 21 |
| Both without vector instructions | 35 and 75 | 35 and 87 |
| A signed payment is decoded without reflection | 5.9 | 3.3 |
| A busy stream joins the frames of up to 4 ms: 1 client, 22,000/s | 66 | 50; the median latency rises by 1 to 4 ms |
| The same: 32 clients, 45,000/s | 58 | 52 |
| The generator derives token accounts during the set-up | 7% of its profile | None |

The first signature of a process then took 7 to 14 ms, for the table of the base point. One inversion for each window made that 1.1 ms, like the standard library's.

| Rejected | Why |
| --- | --- |
| Batches across calls: 2.7 µs to sign and 8.3 to verify, with eight | They would save 20 µs, but need a queue and a wake-up for each call. |
| `zip215.VerifyBatch` | It multiplies by the cofactor, and so accepts signatures that Solana rejects. |
| Generator: reuse the latest idle goroutine, with 64 nonces in a batch; also dispatch every 2 ms; or also lower `GOMAXPROCS` | 53, 46 and 45 µs against 45, one run each: within the noise. |
| A generator without a goroutine for each call | Not built. The profile is flat, and scheduling is about 15% of it. HTTP/1.1 would need a second path. |

## Other calls

Medians in ms, one run each, at a load average of 20 to 40. Go is `BenchmarkCalls`, and TypeScript `npm run benchmark`. A large business has 10,000 wallets or more, and a policy with 10,000 payees.

| Call | Go, small | Go, large | TypeScript, small | TypeScript, large | Its CPU, large: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Read a payment | 3.1 | 2.6 | 3.9 | 4.0 | 3.0 | 3.0 |
| Read a wallet | 1.7 | 32 | 2.6 | 40 | 74 | 14 |
| List payments (1,000 in TypeScript) | 9.2 | 8.9 | 163 | 114 | 214 | 21 |
| List wallets (up to 1,000 in TypeScript) | 2.4 | 22 | 5.0 | 312 | 400 | 316 |
| An approval with its payment | 16 | 8.2 | 7.3 | 8.7 | 6.5 | 6.5 |
| Edit a policy, repeatedly | 9.9 | 803 | 5.2 | 788 | 109 | 76 |
| One of 200 concurrent Solana payments | | | 2.4 | 2.4 | 3.2 | 1.8 |

The clients' worst gap was TypeScript's lists, which block the event loop. The lossless JSON parser now runs only if a number has 16 digits, a page's
Merkle paths share their hashes, and token accounts are cached. A cache of public keys saved 10 of 160 µs, and was dropped.
A Base payment still takes 3.5 ms of CPU, most of it to recover the signer in JavaScript.

Repeated large edits take 0.8 s in both SDKs. That is probably the nodes' pacing of large changes; I did not trace it.
