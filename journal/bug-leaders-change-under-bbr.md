# With TCP BBR, leaders did not stay at long round trips

**Found by** a model that tested consensus.

**How it showed.** Five healthy nodes with 8 shards signed 20 payments a second for 40 s, on a loaded machine. Each cell has one run's new terms and slowest signed payment.

| Round trip | Before | After |
| --- | --- | --- |
| 300 ms | 0, 2.2 s | 0, 2.1 s |
| 500 ms | 33, 13.1 s | 0, 4.7 s |
| 900 ms | 64, 37.6 s, and 93 of 800 unsigned | 1, 11.9 s |

**Cause.** About every 10 s, BBR cuts its window to four packets, and sends nothing until the data in flight is acknowledged. At 500 ms, `ss -ti` showed `cwnd:4` in every
sample of a busy link with unsent data, and up to 492 ms since the last send. Followers and leaders timed out after 200 ms, and peers counted as unresponsive after 400 ms.
At 300 ms a follower sometimes forgot its leader. In the simulation, where all links stall together, leaders changed at 300 ms too.

**Fix.** While a replica knows a leader, its timeouts allow for 1.25 round trips to the nearest quorum, and so does the test for a responsive peer. The estimate follows the minimum
of the samples, so a pause does not raise it for long. An election's own timeouts already include a round trip, and are not scaled again.

**Why it is safe.** The vote lifetime and the 400 ms of the fork rule use neither timeout.

**Cost.** Above a round trip of 160 ms, a silent leader is replaced later: by about 0.16 s at 300 ms, and 0.8 s at 900 ms. The stalls still delay payments.

**Test.** `sim.TestLeaderStaysWhileLinksStallForARoundTrip`.
