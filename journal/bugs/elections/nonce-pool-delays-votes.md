# A new connection's nonce commitments delayed the election that it allowed

**Found by** a model that recorded random faults under load, as waits of up to 3.2 s after a short outage at round trips of 70 ms.

**Cause.** A log of each vote showed that the returning operator's grants arrived 0.2 s late. Each end of a new connection requested its whole pool, 128 KiB, and the votes waited behind that for three round trips of TCP's slow start. The same queue made nodes rate themselves `slow`.

**Fix.** The pending commitments start at 8 KiB, and double in each round trip. The last of four shards then had its leader 0.26 to 0.44 s after the connection, instead of 0.57 and 0.58 s.

**A second cause.** In four of six runs, one of these earlier leaders then failed its first quorum check, after 0.2 s: its follower's answers waited behind another shard's backlog on the cold connection. A leader that ends an outage of over 1 s now checks no quorum for ten round trips.

**Cost.** A new connection's pool is full after five round trips. A leader that is cut off within those ten round trips steps down up to 1 s later; its followers' timeouts are unchanged.

**Tests.** `coordinator.TestNewConnectionFillsThePoolWithinTCPSlowStart`, `replica.TestLeaderThatEndsAnOutageOutlastsASlowStart`.
