# Wrong clocks at a new cluster's first start locked it

**Found by** a model that tested the fixes of the clocks.

**Symptom.** Three clocks were 6 hours ahead at the first start. After their correction every call got 503, although no client had had that time.

**Cause.** An empty log took the operators' clocks unconfirmed, and a shard appends entries before any call.

**Fix.** That exception is gone: log time starts near zero and follows the monotonic clock until a client agrees.

**Failed attempt.** That alone failed `sim.TestRandomFaultsWithArchiving`. A request that arrived before the clocks had a quorum confirmed nothing, and got 401 from an entry with the earlier log time. Such a request now confirms its own timestamp.

**Cost.** A shard that no client has called has a log time in 1970, which `status` and a recovery can show. While the clocks have no quorum, one request that is far ahead lets log time follow three clocks that are ahead by less.

**Test.** `sim.TestShardServesAfterAFirstStartWithClocksAhead`.
