# Restarts during a small step of three clocks put the step in the log

**Found by** a model that tested the clock fixes.

**How it showed.** Three clocks were 240 s ahead, two were correct, and the stepped nodes restarted one at a time.
Log time jumped by 240 s, and stayed 238 s ahead after the correction. It is a race: 1 of 4 runs with plain restarts,
and 4 of 5 with two or more restarts if the correct nodes paused for 0.4 s at each start.

**Cause.** A starting node that first hears the two other stepped nodes finds no clock that supports the old time in
`hasStepped`, although both report the old `SteadyTime`. It accepts the step permanently. By reading, two such nodes
satisfy `agreeing` on all others.

**Fix.** Every forward change of more than 5 s is a step, whether or not a connected clock still has the old time. That removes the
condition that the race depended on, and also covers [a step of all clocks](small-clock-step-stops-log-time.md).

**Follow-up.** Small steps of all clocks now add up. Beyond 5 minutes in total, a clock that was 2 minutes slow counted as having the old time, and calls
got 503. A clock contradicts a step only if it is nearer to the old time: `peers.TestClockNearBothTimesContradictsNoStep`.
A first rule, more than 5 minutes from the new time, ignored clocks that were 20 s fast: `peers.TestFastClocksNearTheOldTimeContradictAStep`.

**Cost.** As there: a real correction of all clocks reaches log time with the first command that has the new time, or after 5 minutes.

**Test.** `peers.TestRestartDuringSmallStepOfThreeClocksLeavesSteadyTime`.
