# With TCP BBR, leaders did not stay at long round trips

**Found by** a model that tested consensus.

**How it showed.** Five healthy nodes with 8 shards signed 20 payments a second for 40 s, on a loaded machine. Each cell has one run's new terms and slowest signed payment.

| Round trip | Before | After |
| --- | --- | --- |
| 300 ms | 0, 2.2 s | 0, 2.4 s |
| 300 ms, with two operators down | 87, 7.6 s | 0, 2.7 s |
| 500 ms | 33, 13.1 s | 0, 4.6 s |
| 900 ms | 64, 37.6 s, and 93 of 800 unsigned | 0, 11.8 s, and 3 unsigned |

**Cause.** About every 10 s, BBR cuts its window to four packets, and sends nothing until the data in flight is acknowledged. At 500 ms, `ss -ti` showed `cwnd:4` in every
sample of a busy link with unsent data, and up to 492 ms since the last send. Followers and leaders timed out after 200 ms, and peers counted as unresponsive after 400 ms.
With three voters, one stalled link fails the leader's quorum check, so leaders changed at 300 ms too.

**Fix.** While a replica knows a leader, its timeouts allow for 2.5 round trips to the nearest quorum, and so does the test for a responsive peer. The estimate follows the minimum
of the samples, so a pause does not raise it for long. An election's own timeouts already include a round trip, and are not scaled again.

**Failed attempt.** 1.25 round trips sufficed for five voters, but three still began up to 28 terms at 300 ms.

**Why it is safe.** The vote lifetime and the 400 ms of the fork rule use neither timeout.

**Cost.** Above a round trip of 80 ms, a silent leader is replaced later. A simulated payment during such a failover takes up to 1.85 s instead of 1.6 s at 200 ms,
and 2.6 s instead of 2.2 s at 300 ms. The stalls still delay payments.
Followers [now wait a round trip less](slow-failover-at-long-round-trips.md).

**Test.** `sim.TestLeaderStaysWhileLinksStallForTwoRoundTrips`.
