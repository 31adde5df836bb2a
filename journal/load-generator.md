# The load generator

## Problem

The generator must not be the limit at 100,000 payments/s. All figures below are CPU per request at
30,000 requests/s against a stub HTTPS server in another process, with 5 cores for the generator, on a
shared 32-core virtual machine whose load average was between 10 and 42. They are noisy.

## Cost

Request signatures use random nonces, whose commitments are computed 16 at a time on the vector
backend. Signing was 5% of the first profile. A fixed nonce would be cheaper still, but the log would
then compress better than with real clients. System calls were 20%, stack growth 12%, JSON decoding 12%
and token account lookups 9%.

| Change | µs before | µs after |
| --- | --- | --- |
| Derive the payees' token accounts during the set-up | 136, 136, 138, 135, 135, 141 | 131, 126, 136, 136, 136, 134 |
| Reuse goroutines | 136, 136, 134 | 123, 127, and one collapse at 452 |
| 256 MiB of heap ballast (one run each, load average 29 and 10) | 115; lag p99 13 ms | 109; lag p99 1.4 ms |

The first change is barely above the noise. At about 110 µs, 100,000/s takes 11 cores, so the workload
is split by business over several machines instead of tuning further.

## Collapse

Wrong guess: an open-loop generator should start a goroutine for every arrival, whatever is in flight.
Three runs on the busy machine collapsed: up to 1,376 µs a request, 2.7 million hedges for 300,000
requests, and 53 s of lag. There were three causes.

1. Each slow call hedged, which tripled the load. Hedges to a node that still answers now have a budget.
2. An attempt's timeout included its wait for a connection. It got one just as the time ran out, failed
   the write and closed the connection; the server logged `bad record MAC` for each. Handshakes then
   took the CPU. The timeout now starts with the write.
3. Hundreds of thousands of goroutines did nothing but queue. The dispatcher now waits once as many
   requests are in flight as there may be connections. Latency still runs from the schedule.

At 60,000/s for 5 s, which is more than 5 cores can send, the first two fixes left 231 µs a request,
53,492 failed attempts and a longest wait of 22 s (load average about 40). With the third and the
ballast it was 130 µs, no failed attempt and 4.7 s (load average 10).

## Policy edits

One edit takes 156 ms at a 70 ms round trip, so waiting for each allows 6 a second. Retrying each 409
separately was rejected on paper: later versions keep overtaking the retries. Go-back-N with a window
of 16 sustained `hot-edits.json` with an edit p99 of 224 ms.

## A 429 beside a hung attempt

A call that was hedged and then shed waited for its first attempt, which takes 5 s on a machine without power. It now
waits only while that attempt's node answers other calls. The SDKs never waited, but had the opposite fault: when the
hung attempt failed, they retried at once, 796 ms before `Retry-After` in the Go SDK's new test. Both now keep the backoff.

## One goroutine for a call

In an overload, a profile showed 9% in stack growth, 13% in page faults and 10% in the scheduler: each call had a
goroutine for its attempt, two channels and a timer. A call now writes on an idle connection itself and waits for the
first byte until the hedge delay; only then does it hand the connection to another goroutine. A 429 is no longer parsed.
Sending a runaway's 25,000/s took 154 to 220 µs a request before and 112 to 158 µs after, in runs that did not alternate.

## Lag from garbage collection

At 12,500 calls/s on an 8-core machine that was half idle, the lag had a p99 of 16 to 80 ms. `GODEBUG=gctrace=1` showed a collection every 5 s that marked
for 70 to 123 ms, with 370 to 650 ms of CPU in assists. The runtime started each one 1 to 3% below the heap's goal, so every goroutine that allocated,
the dispatcher too, had to mark until the end. The ballast only made that rarer.

The generator now turns the goal off and starts a collection after each 10 s of allocations. It also touches that much heap beforehand, in huge pages,
and uses raw socket calls. I measured the three changes only together, on four generators:

| | Lag p99, ms | Lag p99.9, ms | µs for a call |
| --- | --- | --- | --- |
| Before | 38, 16, 52, 38 | 104, 78, 98, 112 | 180, 142, 157, 148 |
| After | 1.4, 1.6, 1.5, 2.1 | 5.9, 4.5, 4.0, 5.0 | 145, 129, 140, 136 |

One machine sent 20,000 Base payments a second with a lag p99 of 3.2 ms, at 134 µs each.

## Measurement and traffic

| Field | Meaning |
| --- | --- |
| `disk_bytes_per_signed`, `disk_growth_bytes` | The largest growth of one node's allocated bytes since the set-up. Local nodes are measured both running and after a graceful stop, which writes the state that was still in memory; the larger value counts. With `--cluster` the state in memory is missed. A local run with 10,000 wallets or more waits 8.5 s after the set-up, while the nodes write the wallets. Any other run counts the wallets that were still in memory, about 1,250 bytes each, so a short one reads high. |

With `--run-id`, a business that has more than half of one part's traffic is shared: its wallets are divided among the parts by their traffic. All parts need the same ID, and each run on a
cluster a new one, because it ends the businesses' IDs. Each part checks its own wallets, and `merge` checks the business's final budget. A workload with a business cap or with edits of a business's policy shares
none, because no part could check those alone.
`merge` adds the parts' counts and rates, and gives the percentiles over all their calls, rounded up by at most 1%. Each part reports the whole cluster's
`node_cpu_seconds` and `disk_growth_bytes`, so its per-payment figures are `null`.

| `mix` key | Request |
| --- | --- |
| `retry` | An earlier request again, to any node. A quarter pick one of the last 32, which may still be in flight. |
| `concurrent_duplicate` | A new payment, sent to two nodes at once. |
| `conflict` | An earlier request ID with another amount. |
| `forged_payee` | Bytes that pay someone other than the intent's payee. |
| `unlisted_payee` | A payee that the policy does not list. |
| `over_limit` | One micro-dollar above `per_payment_limit`. |
| `needs_approval` | Up to 10% above the approval threshold, which is the wallet's `amount.max`. |

| Edit kind | Change |
| --- | --- |
| `payee`, `payee_list` | Removes one payee from the wallet, or from the business's list. |
| `per_payment_limit` | Lowers the limit to the 90th percentile of the amounts. |
| `daily_cap`, `business_cap` | Lowers the cap by 1%. |
| `freeze`, `business_freeze` | Freezes the wallet or its business. |
| `agent_expiry` | Makes the agent's key expire in 200 ms. |

With `partition` or `delay`, peer links pass through TCP proxies in the generator, whose CPU figure then
includes them. When the phases end, partitions heal, pauses end and clocks are reset. Stopped nodes
are restarted only if a quorum needs them.
