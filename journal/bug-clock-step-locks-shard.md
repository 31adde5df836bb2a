# A brief step of three clocks locked a shard

**Found by** a model that tested time. Three clocks were 8 hours ahead for 2 s. Every command then got 401 for 8 hours, and after a step of
all five, `cuvane status` reported a healthy cluster.

**Cause.** The leader stamped one entry with the wrong time. Log time never goes back, and requests must be within 5 minutes of it.
Nothing compared log time with the clocks.

**Fix.** A node notices a step of more than 5 minutes by its monotonic clock, and accepts it only once it has lasted 5 minutes. Until then,
the clocks have no quorum if any operator still has the old time. If none has, leaders keep stamping the old time until a client's
timestamp agrees with the new one. If log time is ahead anyway, commands get 503 and nodes are unready, both with that reason.

**Still open.** Nodes that start with wrong clocks see no step, and log time cannot be set back: the ledger has by then dropped the day's
counters and the rejections that it remembered, so that would reopen spent caps and replays. The manual describes how to move the funds out.

**Cost.** A real correction of three or four clocks by more than 5 minutes pauses the cluster until the others are corrected too, or for 5 minutes.

**Tests.** `sim.TestBriefStepOfTheClocksLeavesLogTime`, `sim.TestLogTimeThatIsAheadIsReported`, `peers.TestStepOfThreeClocksIsAcceptedOnlyIfItLasts`.
