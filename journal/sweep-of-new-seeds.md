# Seeds from 4,000,000, and two unexplained failures

The seeds ran at 19144f6a and 4d4c02f7. None broke P1 to P4.

| Failure | Seeds | Cause |
| --- | --- | --- |
| A recovery cannot read a segment. | 12 of 2,000 | The simulated restore of a backup omitted its segments. With them, ten pass. **4000473 and 4001581 still fail.** In the first, all nodes stop while the source copies segments after a checkpoint. The simulation does not copy them by hand. |
| The final comparison cannot read a segment. | `TestRandomDamage` 4000495, 4000609 | It did not wait until each replica reports its history as complete. Both pass now. |
| A damaged state is never replaced. | `TestRandomDamage` 4000525, 4001499 | **Still failing.** The rebuild blocks on a segment that is not loaded. By reading, a node waits for a peer there, and the simulation's `WaitUntilClosed` cannot. |
| A node has 9 of 449 segments after 10 s. | `TestRandomFaultsWithScopedCaps` 4000508 | **Still failing.** |
| A read gets the error of a full disk. | `TestRandomFaultsAcrossEpochs` 4001717 | **Still failing.** The read met a failed flush, and the simulated client accepts no such error. |
| A payment waits 2.05 to 2.84 s. | At least 14, most of them of `TestRandomFaultsSoonAfterRepairs` | One is [fixed](bugs/admission-and-retries/edits-starve-distant-payments.md). In 4000025 a leader got a bad link beside a second fault. The others were not traced. |

## Two bad links

`TestRandomFaultsSoonAfterRepairs` again allows them. One of its seeds 1 to 200 then waits 2.11 s. A harsher private harness forced 35 ms one way, a fault of the leader and a second fault, on 1,000 seeds.

| Variant | Over 1.4 s | Over 2 s | Longest |
| --- | --- | --- | --- |
| Unchanged | 199 | 24 | 2.97 s |
| A voter that reports itself slow does not count toward the fast quorum (not kept) | 188 | 24 | 2.63 s |

The 16 longest all have a bad link, and only five have two. In eight traced runs, the leader needed 0.7 to 2.5 s to judge itself slow, or never did: at 5% loss its mean round trip stays near the threshold.
The transfer then took 0.3 to 1.2 s, and the fork check up to 0.6 s more. Faster detection was not tried, because an overload already makes health flap. [The bug stays open](bugs/elections/two-slow-leaders.md).

## `sim.TestRestartedReplicaReplaysItsLogBeforeAFetch`

The test delays each pass by 300 ms, and the replay applied one entry in each. At c3726706 its 2,000 payments formed a log of 44 entries, which exceeded the timeout of 10 s. At 19144f6a they form 36, which take 9.0 s.
By reading, `IsOutdated` makes each entry of the first batch be prepared again, and 5075e2a8 enlarged the intake's window. Nothing was changed, so smaller entries can make the test fail again.

## `client.TestOutageCostsFewAttemptsAndEndsForAllCalls`

With the race detector it needs 8 s of CPU, of which the stub's signing is 11%. With four copies on one busy core, 7 of 8 runs reached the SDK's timeout of 30 s, and none exceeded the limit on attempts.
With a longer timeout, all four such runs passed in 46 to 49 s, on 11 to 12 s of CPU. Nothing was changed.

## Three tests that were judged weaker

The convergence timeout and the second `inspect` of 4997852 are unchanged. The definite 401 of 6b0b25b no longer exists: since ae0f80d5, every expired timestamp is an unknown outcome.
