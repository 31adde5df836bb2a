# Slow disks shrank the window, and calls got 429 beside idle cores

**Found by** a model that recorded fault runs at 3,000 payments a second, with 40,800 wallets and at most two operators affected.

**How it showed.** In one of six runs, calls got 429 for about 7 s after four links were cut, and 7,219 waited up to 8.8 s. The eight cores were 54 to 82% busy.
Payments waited 0.5 to 0.7 s in the queue, and each later stage took 100 to 300 ms. A full test run had just started on the machine's disk.

**Cause.** The cuts were not needed: 23 cuts in 43 s gave at most 1.7 s, and no 429. Slow syncs alone give all of those signs. The first run's sync times were not kept, so that it had this cause is an inference.

The [window's target](../../window-without-an-estimator.md) allowed for round trips, and for the latency beyond 300 input delays. At peak load an input takes 1 to 3 ms, so up to 0.9 s counted as a wait for the CPUs.
A payment's three log writes took 0.35 to 0.7 s whatever the window, so it shrank toward its minimum. The shedding by fair share only followed.

**Fix.** Each node's status has the time of its log writes, less six input delays. The target allows four times that of the third-fastest operator, so one slow disk among three counts too.
An earlier rule with six undiscounted writes had followed its own load. The limit on Base payments without a correlation pool had the same omission.

| Syncs on all five nodes, at 3,000 payments a second | Before | After |
| --- | --- | --- |
| 60 ms for 7 s | A queue of 1,000, and 429s | No queue |
| 130 ms for 10 s | Half the rate, and 429s from the third second on | No 429 |
| 180 ms for 10 s, and a node cut off | A third of the rate | 429s |
| Late calls of that run, and the longest wait | 54,195 and 9.1 s | 4,755 and 5.5 s |

**Cost.** A field in the status of peer protocol 11. In an overload, payments take up to four log writes longer.

**Still open.** From syncs of about 170 ms on, a payment takes longer than the target's bound of 1 s, and the window shrinks again. A higher bound was not tried:
a disk that limits the rate would drive the latency to it, and calls would get 503 instead of 429.

**Tests.** `sim.TestSlowDisksDoNotShrinkTheWindow`, `intake.TestPaymentLimitRisesBesideSlowDisks`, `intake.TestLogWriteThatGrowsWithTheLoadDelaysNoFreeze` and `peers.TestQuorumWriteDelayIsThatOfTheThirdFastestOperator`.
`intake.TestPaymentsThatTakeOverASecondAreNotShedBesideIdleCPUs` is expected to fail.

## Later runs

Each had random faults on two operators at a time, 40,800 wallets and 3,000 payments a second, with the nodes and the generator on eight cores of a busy machine. None broke another promise.

| Build | Faults | Longest wait | Late calls | Cause |
| --- | --- | --- | --- | --- |
| This fix | Cuts, pauses; restarts at round trips of 70 ms | 1.2; 1.9 s | 0 | |
| | Wipes and restarts | 4.2 s | 2,223 | [A slow fourth operator](../admission-and-retries/slow-fourth-operator-shrinks-the-window.md) in one of three episodes. Later ones had CPUs 93 to 96% busy. |
| With that fix | Cuts; wipes; loss at 20 ms; 800 a second on Base | 1.0; 0.7; 1.3; 1.1 s | 0 | |
| | Slow and hung disks, cuts, restarts | 3.4 s | 414 | [A leader kept a slow quorum](leader-keeps-a-slow-quorum.md). |
| With that too | Cuts; wipes; 800 a second on Base | 1.1; 0.9; 0.7 s | 0 | |
| | Pauses and loss at 20 ms | 2.1 s | 4 | A leader lost 30% of its packets while one node was paused and another was catching up after its pause. |
| | Slow and hung disks, cuts, restarts | 2.8 s | 430 | A disk hung while one node replayed and another was catching up after a cut. Only two were caught up for 1.3 s, and the backlog got 429 with a retry after 1 s. |

The last two are the known issues of faults in a row, and of a backlog after an outage.
