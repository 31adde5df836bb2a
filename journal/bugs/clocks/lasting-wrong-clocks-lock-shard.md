# Clocks that stayed ahead locked a shard

**Found by** a model that tested time, as the remainder of [a start with wrong clocks](start-with-clocks-ahead-locks-shard.md).

**How it showed.** Three clocks were two days ahead for 5 minutes, or during a rebuild, an upgrade or a key epoch. No client had that time. After the correction, the shard answered 503 for two days.

**Cause.** After 5 minutes, or for any entry but an expiry, the operators' clocks alone moved log time, which never goes back.

**Fix.** Their clocks alone move it by at most 5 minutes. Beyond that, a leader stamps entries with log time plus the monotonic time since, until a command or a read agrees with
the clocks. An epoch's approvals advance it to their own time. That replaces the wait for expiries after a start. An idle shard still appends its checkpoints, resharings and expiries.

**Cost.** After an outage or a change of leader, a shard that no client calls has a late log time. It expires a reservation up to its lifetime later, and can archive its own new entries early.

The first version had three flaws: [approvals](../key-epochs/epoch-approvals-confirm-wrong-clocks.md), [the first read](idle-read-precedes-expiries.md) and [expired calls](expired-call-confirms-wrong-clocks.md).

**What remains.** A client whose clock is ahead by the same amount still locks the shard. Log time cannot be set back then: the ledger has dropped the day's totals and the remembered
rejections, so that would reopen spent caps and expired requests. `sim.TestShardServesAfterAClientsClockWasAheadToo` is an expected failure.

**Failed attempt.** The leader passed such requests to the ledger, with log time standing still. The ledger rejected them as expired, with 401 instead of 503.

**Why no fix exists.** Up to the correction, each node sees the same as if two days had really passed. It must then treat a request with the earlier timestamp as expired (I1), and has forgotten whether it rejected that request.
After the correction, it sees the same as if three clocks and a client's had been set back by two days, and a new request equals a replay from that day. To serve one is to serve the other. If clients signed with log time
instead, one node's false 503 would get it requests that become valid later.

**Tests.** `sim.TestShardServesAfterClocksThatStayedAhead`, `TestShardServesAfterALastingStepOfTheClocksAndARebuild`, `TestReservationExpiresAfterARestartWithoutAClient`, `TestIdleClusterStartsAnEpoch`.
