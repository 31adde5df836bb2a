# The admission window kept itself shrunk

**Found by** a model that tested the node's front. After a 2 s outage with syncs of 30 ms, a leader shed 80% of 3,000 Solana payments a
second for as long as anyone paid on Base.

**Cause.** While both chains were in use, a queue's window shrank with the fraction of calls that it shed. If waiting, not the CPU, limits
the rate, a smaller window sheds more, and a tenth of the window is a stable state.

**Fix.** The window no longer depends on shedding. Shrinking only on saturated CPUs was rejected unbuilt: a backlog's 429s saturate them too.
That load still nearly filled the window, and exceeded it in one run on a busy disk. So the window now also covers six log writes.

**Cost.** This undid half of [chain isolation](../../chain-isolation.md). Base's window now [follows the new payments](../base-supply/base-overload-delays-solana.md) instead.

**Tests.** `server.TestSteadyLoadOnBothChainsIsServedAfterAnOutage`, `server.TestWindowCoversSlowWrites`,
`shard.TestDiskLatencyFollowsOnlyASlowDisk`.
