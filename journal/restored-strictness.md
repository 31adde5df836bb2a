# Restoring weakened tests

[test-changes.md](test-changes.md), [speed-review.md](speed-review.md), [guard-mutation.md](guard-mutation.md) and [checkpoints.md](checkpoints.md) list checks that had been loosened or were missing.

| Gap | Now |
| --- | --- |
| Shedding at 1.2 times the capacity was bounded at p95. | p99, after [a fix](bugs/admission-and-retries/late-shedding.md). |
| The wipe case of `TestStuckBaseRoundsAreReplacedInTime` killed no mutant. | Its rounds are replaced at the disconnect, and otherwise by free hedges. Without stock it now allows no hedge, and fails if `abandonRound` does nothing. |
| The mixed black-box run could sign nothing. | It must sign on both chains. Its plan has a `last_cent` on each, whose business no freeze reaches. |
| Five healed operators had no bound on catching up. | 10 s from the heal. |
| Answers and mask shares of a pass whose disk failed were not judged. | The shard publishes its applied index after that pass too, and the simulation judges both. |
| A read index had to cover only what a leader had applied. | It must cover what any leader has committed. A follower's inferred commit may still be ahead, by design. |
| The simulation never released a log. | `TestRandomFaultsWithArchiving`. With the old bug of `ReleaseLog` put back, 8 of its 12 seeds fail. |
| Random faults no longer had to find three planted bugs. | The mutation run requires it. `TestRandomFaults` finds the early acknowledgement in 11 of 24 seeds. It found nonce reuse in 2 and the vote from an old disk in none, so those use random runs with fewer kinds of faults: 9 of 12, and 11 of 24. |
| Two races of a checkpoint's fetch had no test. | `checkpoint_race_test.go` forces both, and each has a guard marker. |

The three size bounds and the read barrier's wait had already got tests and markers.

## The driver of the black-box schedules

It reuses the benchmark's injector, and starts the recorder and the checker as programs. A power loss shuts down an ext4 image without a flush.
A disk limit puts that image behind a FUSE file system, which needs no change to the machine's control groups. [The manual](../docs/contributing/blackbox.md#running-a-schedule-on-one-machine) lists what differs from separate machines.

The checker gained the rules for a signed payment's receipt, `last_sequence`, `latest_timestamp`, `business_frozen`, problem codes, and expiry after approval.
The stored record lacked those fields, and was recorded again with its plan and seed. Two corruptions had relied on the first matching payment being a suitable one, and now select one that is.
