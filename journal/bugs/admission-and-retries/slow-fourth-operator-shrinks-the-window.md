# A slow fourth operator shrank the window

**Found by** a model that traced a recorded fault run at 3,000 payments a second.

**How it showed.** One node replayed the log after a wipe while another restarted. The leaders' queues grew to 2,000 payments, and 849 calls waited up to 3.5 s.

**Cause.** Without four fast operators, each payment passes the fork check, which waits up to 400 ms for every operator that still answers. Mask shares took 130 to 340 ms instead of about 30.
The window took that for a wait for its own CPUs, [as it had with slow disks](../elections/late-answers-after-cuts-in-a-row.md), and shrank.

**Fix.** The window's target allows twice the time by which that stage exceeds 50 ms, up to the check's timeout. It replaces the allowance for round trips and writes if it is larger.
The fork check is unchanged. In an overload that stage is under a third of the latency, so the target cannot follow its own load. [Releasing sealed payments from the window](window-follows-its-load.md) had no such bound.

| One run each | Before | After |
| --- | --- | --- |
| One operator down and one paused for 280 of each 400 ms, 4,200 payments a second, five cores | 3,608 late calls, up to 6.8 s | No 429, at most 1.4 s |
| The same at 3,800 on seven cores, twice, with input delays below 1 ms | At most 0.9 s | At most 1.0 s |
| 36,000 a second on five cores: longest answer; signed | 1.9 s; 98,700 | 1.5 s; 94,000 |
| The same with two operators down | 1.6 s; 113,000 | 1.8 s; 106,900 |

The last two rows also include the fix for slow disks. Whether their 5% are noise was not measured.

**Test.** `sim.TestSlowFourthOperatorDoesNotShrinkTheWindow`.
