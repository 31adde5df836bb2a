# No leader was elected at round trips above 1 s

**Found by** the simulation.

**Cause.** Each sample of a round trip was capped at 1 s, because a peer can falsify it. A candidate therefore gave up before its votes arrived.

**Fix.** A second estimate follows samples of up to 4 s. It starts at zero, rises slowly and falls at once, and extends an election only if the nearest quorum is that slow.

**Cost.** With only three operators, a dishonest one can stretch an election to 4 s. It could already withhold its vote.

**Test.** `sim.TestElectionWhileRoundTripsExceedASecond`, which now also signs payments and keeps its leader at 1.5 s.

**New connections.** TCP's round trip had 1 s, and the two of TLS and the hellos shared 2 s, so a lost link did not return at round trips above 1 s. Each now has 2 s, and so has the wait for the first frame
(`transport.TestLinkStartsOverARoundTripAboveASecond`). A longer timeout would delay the reconnection after a partition that begins during a handshake. The announced address of a peer whose configured one drops packets is now tried after 2 s instead of 1 s.
