# No leader was elected at round trips above 1 s

**Found by** the simulation.

**Cause.** Each sample of a round trip was capped at 1 s, because a peer can falsify it. A candidate therefore gave up before its votes arrived.

**Fix.** A second estimate follows samples of up to 4 s. It starts at zero, rises slowly and falls at once, and extends an election only if the nearest quorum is that slow.

**Cost.** With only three operators, a dishonest one can stretch an election to 4 s. It could already withhold its vote.

**Test.** `sim.TestElectionWhileRoundTripsExceedASecond`, which now also signs payments and keeps its leader at 1.5 s.

**Still open.** This covers links that become slow. By reading, a new connection cannot finish its handshake of 2 s at round trips above 0.66 s. No call is answered in time at such distances.
