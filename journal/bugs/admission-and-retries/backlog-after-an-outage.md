# A backlog after an outage ends later than 2 s

**Found by** a model that recorded random faults under load. **It is open.**

**How it shows.** Two operators are down, and the third returns after 3.5 s, at 3,000 payments a second and round trips of 70 ms. On eight cores of a busy machine, the longest wait was 2.18, 2.21, 2.31, 2.49 and 3.13 s after [the fixes of the election](../elections/nonce-pool-delays-votes.md), and 2.25 and 2.97 s before. Through the Go SDK, whose two cores were saturated, it was 1.89, 2.12 and 2.26 s, against 2.17, 2.18 and 2.27 s in alternating runs. So those fixes show no clear gain in the longest wait.

**Cause.** Samples of the nodes' metrics, 200 ms apart, give this sequence:

| Step | Ends after |
| --- | --- |
| TCP, TLS and the hello | 0.16 s |
| The elections | 0.35 to 0.45 s |
| The leaders' first commits, and the client's retries | 0.75 s |
| Three times the client's 4,096 calls in flight, at 0.35 to 0.5 s each | 2.2 s |

No call waited in a leader's queue, and the leaders held nearly all of the client's calls. A client that sends more at once saturates those cores instead.

**On local links,** a pause of three nodes for 5 s gave waits of 2.5 to 2.8 s through the Go SDK, with five cores for all nodes. There 10,000 calls did wait in the leaders' queues, beside 4.1 to 4.3 busy cores after the first second.

**In the simulation,** the leader is elected 310 ms after the outage, and each of six payments in a row takes about 300 ms: 77 to reserve, 36 to sign, 76 to seal and 77 for the fork check. No step waits for a timer.
Ending within 2 s would take one round trip less for each payment, which only the fork check could give.

**Test.** `sim.TestBacklogOfAClientEndsInTimeAfterADistantOperatorReturns` is expected to fail.
