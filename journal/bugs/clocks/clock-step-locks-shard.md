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

## All cases of wrong clocks

| Case | Effect |
| --- | --- |
| One or two clocks are wrong | The cluster keeps its time. A node that is off by more than 5 minutes stops signing. |
| Three running nodes' clocks step by more than 5 minutes, and another does not | Calls get 503 until the clocks agree again. `/readyz` names the step and the operators. After 5 minutes the new time counts. |
| All connected clocks make such a step | Calls with the old time get 401. The log keeps the old time for 5 minutes, or until a key with a role sends a command with the new one. |
| One or two clocks make such a step and join others that never had the old time, as when wrong clocks are corrected | The same: calls with the new time are served at once. A node that restarts meanwhile needs four clocks with that time, for up to 5 minutes. |
| Three or more clocks step forward by 5 s to 5 minutes | The log keeps the old time for 5 minutes, or until a key with a role sends a command whose timestamp is nearer to the new one. Reads and the checks before the log use the new time while the step lasts. |
| Three clocks are ahead for longer, or from their nodes' start | A shard's log can take that time, and never goes back. Once the clocks are corrected, commands get 503 and `/readyz` fails, with `the log time of shard N is ...`. |
