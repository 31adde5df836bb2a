# Slow disks shrank the window, and calls got 429 beside idle cores

**Found by** a model that recorded fault runs at 3,000 payments a second, with 40,800 wallets and at most two operators affected.

**How it showed.** In one of six runs, calls got 429 for about 7 s after four links were cut, and 7,219 waited up to 8.8 s. The eight cores were 54 to 82% busy.
Payments waited 0.5 to 0.7 s in the queue, and each later stage took 100 to 300 ms. A full test run had just started on the machine's disk.

**Cause.** The cuts were not needed: 23 cuts in 43 s gave at most 1.7 s, and no 429. Slow syncs alone give all of those signs. The first run's sync times were not kept, so that it had this cause is an inference.

The [window's target](window-without-an-estimator.md) allowed for round trips, and for the latency beyond 300 input delays. At peak load an input takes 1 to 3 ms, so up to 0.9 s counted as a wait for the CPUs.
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
