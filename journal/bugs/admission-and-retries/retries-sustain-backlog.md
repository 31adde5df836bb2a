# Retries sustained the backlog of an outage

**Found by** the [black-box check](../../blackbox-check.md). **It is partly fixed:** the backlog drains, but not within 2 s.

**Cause.** Every 429 had `Retry-After: 1`, so the whole backlog came back each second, and shedding it took the spare capacity.

**Fix.** A queue schedules the retries of the calls that its full window sheds: 2,000 a second for each core, at most 8 s ahead.

**Measurements.** Five nodes with `GOMAXPROCS=2` and ten shards shared five cores, and could sign about 20,000 Solana payments a second.
Three were paused. The clients obeyed `Retry-After`, and ran on cores that other jobs overloaded, so the figures are noisy. Each is one run's
longest wait after the outage, in seconds.

| `Retry-After` | 11,000/s, 5 s outage | 6,000/s, 5 s | 3,000/s, 10 s |
| --- | --- | --- | --- |
| 1 s | 23, 27, 36 | 4.5, 4.7 | 3.3, 5.0 |
| Random, up to four times the ratio of shed to admitted calls | 22, 25 | | |
| Scheduled | 8.9, 14 | 8.2 | 7.2 |
| Scheduled, after a burst of 4 s (kept) | 15, 18 | 3.6, 7.8 | 3.4, 4.3 |

The ratio overshot in the first seconds, in which little is signed. Without the burst, a short backlog waited beside spare capacity.

**What remains.** A backlog drains only with spare capacity: 30,000 calls at 17,000 a second take 1.8 s, after an election and before any
`Retry-After`. At 11,000/s, these nodes also often signed little for the first 3 to 4 s, with saturated CPUs. That had [another cause](backlog-starves-consensus.md).

**Cost.** In a heavy overload, a shed payment waits up to 8 s for its retry, even if the overload ends sooner.

**Tests.** `admission.TestRetriesDoNotSustainTheBacklogOfAnOutage`, `server.TestRetryAfterOfAPaymentGrowsWithTheShedCalls`.
`admission.TestBacklogOfAnOutageIsServedWithinTwoSeconds` is expected to fail.

**Later.** d6d1f4d0 removed `TestBacklogOfAnOutageIsServedWithinTwoSeconds`. Its successors are `intake.TestBacklogOfAnOutageIsServedAtFullRate` and the expected failure `intake.TestShortOutageNearTheCapacityShedsNoLaterCall`.
