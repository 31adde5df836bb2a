# A start with three clocks ahead locked a shard

A model that tested time found it.

**How it showed.** Nodes started two days ahead, as after a boot before the first synchronization. After the correction, the shard answered 503 for two days.

**Cause.** Such nodes see no step. The leader at once appended an entry to expire what was due, and log time never goes back.

**Fix.** In a node's first 5 minutes, a deadline alone moves log time by at most 5 minutes. A read, or a command whose timestamp agrees with the clocks, ends that wait.

| Option | Result |
| --- | --- |
| Append nothing until a client agrees | Not built. An idle cluster would finish no resharing and serve no checkpoint. |
| Wait for a client without a limit | Not built. An idle shard would never release a reservation, which delays a key epoch. |
| Set log time back | Not built. The ledger has dropped the day's totals by then. |

[A later fix](lasting-wrong-clocks-lock-shard.md) replaced this wait, and also covers clocks that stay ahead.

**Cost.** After a restart, a shard that no client calls expires its reservations up to 5 minutes late.

**Tests.** `sim.TestShardServesAfterAStartWithClocksAhead` and `TestClientEndsTheWaitForExpiriesAfterAStart`.
