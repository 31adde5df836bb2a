# What limited OT without a pool

## The problem

Three operators without a correlation pool signed 855 Base payments a second at 30 ms and 1 Gbit/s, where the links allow 2,400, and left most cores idle. After a restart, calls waited up to 15 s.

## Causes

A build that logged each channel's queues and the admission window five times a second showed four. The benchmark's link emulation was not one: single channels reached 2,450 correlations a second through it.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each step of a channel was a job, and Bob had two for each batch. A job waits about 5 ms for a core on a busy node, whatever it computes. | Up to 15 steps queued beside idle cores | One job runs up to 16 steps, and the VOLEs of two batches run beside it. |
| The window was the rate times 2 round trips and 60 ms. A batch took that long, so the window never grew. | 8 to 12 batches outstanding while 500 payments waited | 4 round trips and 140 ms, up to 48 batches |
| Admission follows the measured rate of OT, which followed the admitted load. Each payment also waited for its own correlations. | The estimate swung between 500 and 2,500 within a second. | Bob's reserve covers a window, and only a batch that has queued lowers the rate. |
| After a restart, the first completions are retries of final payments. | A leader estimated 65,000 a second, and kept 3,000 calls waiting. | While OT is the limit, half the age of the oldest running payment bounds the latency, and waits are planned for 1.1 s. |

Single runs on 12 shared cores with AVX-512 gave each step's gain:

| Build | Signed a second | Calls over 2 s |
| --- | ---: | ---: |
| Before | 1,730 | 251 |
| Parallel VOLEs, the larger window and reserve, the bound on the latency | 1,600 | 24 |
| Also several steps in a job, and the steadier rate | 1,770 | 8 |

Those cores were then the limit, with about three for the generator and the proxies. With AVX2, parallel VOLEs and an AES-NI kernel alone raised 820 to 960.

**Unlimited parallel VOLEs were worse.** A burst of 15 took every core, and the shards' delay shrank the admission window. On 16 cores with AVX2 they signed 1,623, 1,688 and 1,713 a second, against 1,806, 1,833 and 1,840 with two at a time.

## Results

`workloads/base-fallback.json --transport stream` offers 3,000 a second, or 5,000 in the last row. The machine has 32 cores with AVX2 and 256-bit VAES. The builds alternated, and the rate is that of seconds 12 to 24. In the first run of each row with 16 cores, the host withheld about a third of the CPU time.

| Cores | Mbit/s | VOLE | Link's limit | Before | After | Calls over 2 s, before | After |
| ---: | ---: | --- | ---: | --- | --- | --- | --- |
| 16 | 500 | Bits | 1,200 | 633, 1,123, 1,003 | 924, 973, 987 | 951, 266, 311 | 2,556, 2, 3 |
| 16 | 1,000 | Bits | 2,400 | 716, 1,489, 1,424 | 1,207, 1,943, 1,813 | 1,326, 124, 132 | 497, 1, 3 |
| 32 | 1,000 | Bits | 2,400 | | 2,218, 2,056, 2,338 | | 0, 0, 1 |
| 16 | 500 | Digits | 4,500 | | 1,237, 1,750, 1,757 | | 18, 0, 0 |
| 16 | 1,000 | Digits | 9,000 | | 1,272, 1,687, 1,764 | | 36, 0, 0 |
| 32 | 1,000 | Digits | 9,000 | | 3,833, 3,788, 4,132 | | 0, 0, 0 |

The 2 s exclude the time without a quorum, which was 1.4 to 3.7 s. With it, the longest wait was 3.1 to 4.4 s on the undisturbed machine, and 4.6 to 5.0 s before.

## What remains

- **At the link's limit the rate is 80 to 97% of it,** and at 500 Mbit/s it is up to 13% lower than before. A payment then takes 15 to 25% more CPU time, so correlations are probably wasted. Orders of nonces are not the cause: without them, one run at 250 Mbit/s signed 558 a second of 600, against 568. On 32 cores the median 429 took 0.5 s there, and otherwise under 10 ms.
- **A few calls still wait up to 2.2 s** beyond the outage. In the one traced run, leaders moved to the restarted node 1.6 s after the election, and its queue began anew.
- **`base-outages.json` still times out on eight cores through the SDK:** 9,566 of 180,098 calls in one run with AVX-512. It has 23 s of outage in 60, and the SDK repeats each 429, so the remaining time would need 4,900 a second. The cores signed 2,440. With HTTP/1.1 clients that accept a 429, none was unanswered, and 2,703 waited over 2 s before the waits were planned for 1.1 s.

## A pool that ends under load

On five machines at 25,000 payments a second, a pool ended while about 6,000 payments were in the log, and those waited up to 8.6 s for OT. The limit began only at exhaustion, and its probe took the quick completions from the rest of the pool for spare capacity.

While the supply is stalled, a *ceiling* now bounds a leader's running payments by its share of what the best three voters' pools still hold, or by OT's window if that is larger. No probe passes it. The table has the longest wait in a simulation with 2,500 payments a second and links that allow OT about 100.

| Design | Longest wait, s |
| --- | --- |
| No ceiling | 5.6, 8.8 and 15.2 with one operator down, two down and two paused |
| A ceiling from the leader's own pools, until they are empty* | 15.3 with two down: 1,200 calls started before the view showed the exhaustion. |
| The same until the view shows it* | 1.5 with two down, but 9.4 with one, where the other three can sign without the leader |
| Statuses report each pool's size* | 1.3 to 3.0: the probe rose on the pool's last completions. |
| The probe also pauses for a second, and waits are planned for 1.1 s* | 1.4 to 2.1 |
| The same, over links that were slow from the start | 1.1 to 1.5, in four seeds of the three faults |

\* The links became slow after OT had measured a rate four times as high. That case remains a known issue.

On real processes with six cores, 30 ms and 100 Mbit/s, two nodes were paused under 3,000 payments a second. In alternating runs the longest wait was 5.6 s twice before, with 615 and 444 violations of P5, and 1.8 and 1.9 s with none after. `base-fallback.json` at 1,000 a second signed 884 before and 856 after, in one run each, whose outages lasted 2.4 and 2.9 s.
