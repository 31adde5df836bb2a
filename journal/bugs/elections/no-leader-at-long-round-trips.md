# With 200 ms to a quorum, no new leader stayed

**Found by** a model that tested power loss, slow disks and distance.

**How it showed.** Three operators were 20 ms apart, and two were 220 ms from them. After one of the three crashed, its shards began a new term once or
twice a second and signed nothing.

**Cause.** Four timeouts assumed a round trip well under 200 ms. A new leader checked its quorum before the first answers could arrive, and stepped down.
A candidate gave up before its votes arrived. A replica yielded to a rival for less than a round trip, so votes split. A leader ended a transfer
before its successor's request arrived, appended an entry, and then refused its vote.

**Fix.** Each of these waits for a first answer, so each now grows with the measured round trip: three of them by its excess over 100 ms, and the yield
to a round trip plus 40 ms. A follower's timeout and a leader's later checks watch a steady stream, and stayed at 200 ms, which [failed with BBR](leaders-change-under-bbr.md). A peer can falsify its round trip, so
at most 400 ms count.

**Why it is safe.** No safety argument uses these timeouts. Reads use a quorum's confirmation, not a lease.

**Cost.** These timeouts are unchanged up to 100 ms. Beyond about 360 ms there was still no election, because
[votes expired in transit](votes-expire-in-transit.md).

**Tests.** Those of `internal/core/replica/latency_test.go`, and `sim.TestSlowClusterKeepsItsLeaderAndSigns`. At 300 ms, a simulated failover takes 1.3 s
and a payment 1.1 to 1.5 s.
