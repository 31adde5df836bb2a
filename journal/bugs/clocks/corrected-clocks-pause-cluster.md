# Four correct clocks gave 503 for 5 minutes

**Found by** a model that tested the fixes of elections and clocks. All nodes started, three with clocks an hour slow, and two
of those were corrected. The next payment took 297 s, and `status` did not say why. The fix for brief clock steps had introduced this.

**Cause.** Any clock with the old time removed the quorum after a step of the median, however few clocks had moved.

**Fix.** A node records which operators have had the steady time. A step loses the quorum only if three of them made it. Log time still
waits for a client's confirmation. Readiness names the step and the operators on both sides.

**Rejected.** Log time says nothing in an idle shard or about fast clocks. The steady time's age helps only a correction within 5 minutes.

**Cost.** If two clocks were always wrong and a third joins them, calls get 401 instead of 503. A node that restarts during a correction needs four clocks.

**Tests.** `sim.TestCorrectionOfTwoOfThreeWrongClocksCausesNoPause`, `peers.TestThirdClockThatJoinsTwoOthersLeavesSteadyTime`, `peers.TestContradictedStepNamesItsOperators`.
