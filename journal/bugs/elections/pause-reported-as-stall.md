# A pause of the process was reported as a stalled task

**Found by** a model that paused nodes; the second defect by the model that fixed the first.

**How it showed.** After a pause of 6 s, nodes logged that the task `heap` had not returned for 5 s.

**Cause.** A stall was the time on the clock since the last progress. Also, a task whose own error named a stall, as that of `leaving_replicas` can, was taken to be still running and never ran again.

**Fix.** Each poll adds at most its interval to a stall, and a task's result is kept apart from the wait for it.

**Cost.** A starved node reports a stall later.

**Test.** `node.TestPauseOfTheProcessIsNoStall` and `node.TestTaskThatReturnsAStallErrorIsRepeated`.
