# The window's target followed its own load

**Problem.** The [target latency](../../window-without-an-estimator.md) counts ten measured round trips. On saturated nodes a round trip was about a tenth of a payment's latency,
so the two raised each other. A trace of each 100 ms showed round trips going from 2 to 62 ms, the target from 120 to 717 ms, and the window from 361 to 5,283.

**Decision.** A rise of the round trip that the input delay explains may add only the queueing delay to the target.
`TestRoundTripThatGrowsWithTheLoadDelaysNoFreeze` shows that in the model. **This bound alone was not run on real nodes.**

Five nodes on four cores got 36,000 Solana payments a second for 7 s. Other jobs saturated the rest of the machine, and p99 before the overload varied from 33 to 333 ms, so the totals are rough.
S means that a sealed payment leaves the window, and C that a waiting payment's copies start or are shed with it.

| Variant | Signed in each run, thousands | Longest wait, s | Longest freeze or unfreeze, s |
| --- | --- | --- | --- |
| Unchanged | 115, 96, 118, 105 | 1.9, 2.2, 7.8, 7.5 | 0.76, 0.99, 4.6, 3.8 |
| S | 151, 111 | 25, 11.6 | 14, 4.6 |
| S, and the larger of the two terms instead of their sum | 90, 105 | 1.2, 1.4 | 0.30, 0.38 |
| The same, less two input delays | 86, 76 | 1.4, 1.8 | 0.50, 0.44 |
| The same with C | 101, 90 | 1.8, 1.7 | 0.63, 0.45 |
| S, C and the sum, less two input delays | 80, 74 | 3.6, 2.0 | 2.1, 1.6 |
| The same, less three | 53, 81 | 1.4, 1.2 | 0.42, 0.52 |
| S, C, and no rise that the load explains | 76, 47 | 2.4, 1.4 | 0.64, 0.82 |
| S, C and the chosen bound | 57, 117 | 2.2, 15.4 | 1.1, 3.3 |

- A target of 100 ms is too low for nodes with less than a core: windows of 120 and of 200 both gave about 120 ms. Subtracting input delays also failed tests of the model.
- S was dropped. It was worse by itself, and in the run with 15.4 s, openings took up to 400 ms outside the window. In that run two nodes also judged themselves starved, and then led nothing.
- C was dropped, because it showed no gain beyond the noise.

## Other waits

All ran on eight cores, without the bound. Each figure is one run.

| Case | Result | Trace |
| --- | --- | --- |
| `base-wide-area.json` | No late call in two runs | |
| Solana outages of 2, 5 and 10 s | Backlog answered after 0.43, 1.12 and 1.47 s | |
| Of 40 s | 5.4 s | The leaders complete about 11,000 calls in the first second, while they read and verify the backlog, and about 20,000 a second later. The generator cancels each payment that is still open at its end, and the checker found such a call for all 253 `canceled` ones. |
| Base, 10 s | 6.5 s | The node that returned led no shard for 5 s. |
| `base-outages.json` | 56,050 late and 10,092 unanswered calls | Not traced. The correlation pool of a new cluster has probably ended at second 12. |
| All five restart, two of them far behind | 6,415 and 4,785 late calls; none with S, C and the bound | The first leader comes 0.8 s after the start. One node that caught up took about two cores and a leader 0.6, whose window stayed near 130. Mask shares took up to 430 ms. |
| Base without a pool, at 100 Mbit/s, 70 ms and 200/s | 4.4 s including the restart, and at most 1.8 s from 3 s later | The limit began at up to 49 and settled at 26. Nothing was shed on arrival for 3 s. |
| Two nodes at a tenth of their CPU, on Base | 1.68 s | The fork check waits 400 ms repeatedly. Both nodes reported a recovery at CPU delays of 2 s, and two healthy nodes lost all their shards to the third. d752e942 addresses those two. |

`intake.TestShortOutageNearTheCapacityShedsNoLaterCall` is an expected failure for what remains open.
