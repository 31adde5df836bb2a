# A small clock step stopped log time

**Found by** a model that tested the fixes of elections and clocks. Three clocks were 240 s ahead for 2 s. For minutes
afterwards a rate limit did not reset, and an agent got 403 before its expiry.

**Cause.** Only a change of more than 5 minutes counted as a step. A smaller one was stamped at once.

**Fix.** A forward change of more than 5 s is a step too. It keeps the quorum.
A client, a peer's report or log time supports a step only if it is nearer to the new time than to the old.

**Failed attempt.** The first fix also required a connected clock with the old time. It missed a step of all clocks, and [restarts](restart-during-small-clock-step.md).

**Cost.** After a real correction of three or more slow clocks, log time lags until a command has the new time, for at most 5 minutes.

**Tests.** `sim.TestSmallStepOfAllClocksLeavesLogTime`, `sim.TestClientConfirmsSmallCorrectionOfAllClocks`, `sim.TestSmallStepOfThreeClocksMovesLogTimeOnlyIfItLasts`, `sim.TestClientConfirmsSmallCorrectionOfThreeClocks`.
