# A 401 hid the effect of a resent request

**Found by** a model that tested [an earlier fix](bug-resent-request-looks-rejected.md) behind nginx.

**How it showed.** A client's clock was 298 s slow. Its payment was signed, and the proxy resent it 2.2 s later. The SDKs reported that copy's 401 as a rejection.

**Cause.** The first node rejects an expired timestamp without asking the leader.

**Fix.** That 401 has `cluster_time`. The SDKs report an unknown outcome if the timestamp was valid when their attempt began. A look-up in the ledger would miss a copy that is not applied yet.

**Cost.** The SDKs allow for a forward step of the cluster's time by 305 s between the copies, at first by only 5 s. So a clock that is 300 to 605 s slow also gives an unknown outcome, whose text has the 401. Reads still get the 401.

**Open.** A larger step hides the effect. Its answer equals that to a slower clock, so a client could cover it only by calling every expired timestamp unknown.

**Tests.** `server.TestExpiredTimestampIsReportedWithTheClusterTime`, `client.TestTimestampThatExpiresDuringACallIsAnUnknownOutcome`, and TypeScript's `execution.test.ts`.
`client.TestClockStepBetweenResentCopiesIsAnUnknownOutcome` has a step of a minute, and `client.TestLargeClockStepBetweenResentCopiesIsAnUnknownOutcome` is expected to fail.
