# A 401 hid the effect of a resent request

**Found by** a model that tested [an earlier fix](resent-request-looks-rejected.md) behind nginx.

**How it showed.** A client's clock was 298 s slow. Its payment was signed, and the proxy resent it 2.2 s later. The SDKs reported that copy's 401 as a rejection.

**Cause.** The first node rejects an expired timestamp without asking the leader.

**Fix.** That 401 has `cluster_time`, and the SDKs report an unknown outcome for it. That alone hid the cause from every client with a slow clock. So an expired command now goes to its leader, which waits until log time has passed the timestamp's validity, and then looks for an executed copy. Without one the 401 has `unexecuted`, and is a definite rejection.

**Cost.** An expired command takes a read barrier, and an empty entry in an idle shard. The outcome stays unknown for a key without a role, for a request ID that has a payment, and for a timestamp up to 10 minutes after a recovery.

**Tests.** `server.TestExpiredCommandThatNeverRanGetsADefiniteRejection`, `ledger.TestExpiredRequestIsUnexecutedOnlyOnceLogTimeHasPassedIt`, `client.TestExpiredTimestampIsAnUnknownOutcome`, `client.TestExpiredTimestampWithoutAnExecutedCopyIsARejection`, and TypeScript's `execution.test.ts`.
