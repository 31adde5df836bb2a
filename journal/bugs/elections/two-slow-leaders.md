# Two leaders in a row with bad links delay payments beyond 2 s

**Found by** the simulation's [repeated faults](../../liveness-margins.md). **It is open.**

**How it shows.** At a round trip of 70 ms, the leader's links get 150 to 300 ms of delay each way, and then those of its successor as soon as it leads.

**Cause.** In a traced run the first failover took 0.8 s. The second leader needed 0.8 s to measure its own latency, its request to the successor 0.3 s on the slow link,
and that election 0.2 s. With two slow operators, a payment can then wait another 400 ms for the check for forks.

**Attempts.** Each row has the longest wait of 24 runs, with pools of 128 nonces. The test's pools of 4 add about 0.2 s.

| Variant | Median | Longest | Over 2 s |
| --- | --- | --- | --- |
| Unchanged | 2.33 s | 2.51 s | 24 |
| The leader does not smooth its round trip, and one late interval evicts it. | 2.31 s | 2.50 s | 24 |
| Followers ignore a leader whose latest round trip is 100 ms above its minimum. | 2.12 s | 2.75 s | 23 |

Neither meets the limit, and the second also deposes leaders when all messages arrive in bursts. Neither was kept.

A call that stays with one of the two slow nodes also crosses its links, [for up to 4.2 s](../../two-slow-operators.md). No node can shorten that. The SDKs ask another node after 400 ms.

**Test.** `sim.TestTwoSlowLeadersInARowDelayNoPaymentBeyondTheLimit` is expected to fail.

`sim.TestFaultsInARowDelayNoPaymentBeyondTheLimit` is expected to fail too. It isolates five leaders in a row, and the payment takes 2.9 s. With four it took 2.15 s, and with three under 2 s.
