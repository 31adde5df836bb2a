# Long or varying round trips elected no leader

**Found by** a model that tested consensus, which saw 18 s without a leader at 200 ms, on a busy machine. The limit of 360 ms was [known](no-leader-at-long-round-trips.md).

**How it showed.** In the simulation, with three voters at 200 ms and a random extra delay on each message:

| Extra delay, up to | Time to a leader in 24 runs: median, longest | With both fixes |
| --- | --- | --- |
| 100 ms | 2.4 s, 8.6 s | 1.5 s, 3.1 s |
| 200 ms | Over 40 s | 2.4 s, 5.7 s |
| 400 ms | Over 40 s | 5.9 s, 9.7 s |
| 700 ms | Over 40 s | Over 40 s |

| Cause | Fix |
| --- | --- |
| A vote counts for 400 ms after its request, so over a longer round trip it arrived expired. | A quorum needs votes that all counted at one time, which may be in the past. A repeated vote of the same process shows that its first one counted on arrival. |
| The timeouts followed the minimum round trip. With queueing, a new leader stepped down before its first answers, and rivals yielded too briefly and split the vote. | They also allow for the peak round trip to the nearest quorum, up to 1 s. Two operators cannot raise that while the other three run. |

**Why it is safe.** The lifetime is unchanged. The old rule required that, at the time of the count, each voter had voted and had run within the last 400 ms. The new one requires
that of some earlier time, and to win later equals winning then and pausing. A vote names its voter's start, so a restarted voter confirms nothing.

**Not used.** The first fix alone left a median of 21 s in the second row. The mean round trip instead of the peak left 5.2 s.

**What remains.** Round trips that often exceed 1 s elect no leader (`sim.TestElectionWhileRoundTripsExceedASecond`). The real run was not repeated.

**Cost.** A vote has one more field, in protocol 9. A candidate whose own links are slow waits longer for its votes.

**Tests.** `sim.TestThreeVotersElectALeaderWhileRoundTripsVary`, `sim.TestSlowClusterKeepsItsLeaderAndSigns` at 500 and 900 ms, `replica.TestRepeatedVoteOfARestartedVoterConfirmsNoEarlierOne`.

**Later.** [That is fixed](no-leader-above-a-second.md), and the test is an ordinary one.
