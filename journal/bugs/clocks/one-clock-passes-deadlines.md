# A leader without a clock quorum judged deadlines by its own clock

**Found by** a model that recorded fault runs with wrong clocks.

**How it showed.** A leader whose clock was 200 s fast lost three peers. Payments with 5 s left got 408 with that clock as `cluster_time`, which both SDKs adopt for up to a minute.

**Cause.** Three callers of `GetClusterTime` dropped its second result. Besides the deadline, they were the expiry of a passkey's session, and `transaction_expired`.

**Fix.** Without a quorum of clocks, the two rejections become 503, and the flag is not set. **Cost.** None.

**Tests.** `server.TestDeadlineDoesNotPassByOneClock`, `server.TestSessionDoesNotExpireByOneClock`, `server.TestTransactionDoesNotExpireByOneClock`.
