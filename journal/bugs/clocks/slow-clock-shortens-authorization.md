# A slow clock shortened authorizations (partly open)

**Found by** a model that tested the clients.

**How it showed.** With a limit of 30 s, a clock 15 s slow and an outage of 16 s, calls failed instead of building fresh bytes. With a limit of 60 s and a clock 54 s slow, authorizations had 1 s left.

**Cause.** The SDKs compute `validBefore`, and the time to rebuild, from the local clock.

**Fix, of the first case.** Both SDKs also rebuild after `transaction_invalid` from a dry run or `invalid_request` from a submission, if the authorization
is over 2 s old and within 5 minutes of its local expiry. That trusts no node's time. The first version missed TypeScript's ambiguous rejections, which a real cluster showed.

**Cost.** If such a late rejection has another cause, the call ends with an unknown outcome instead.

**Failed attempt, of the second.** The dry run returned the cluster's time, and TypeScript rebuilt from it. The slow clock got its full validity. But a dry run has no receipt:
with a mocked answer that was 60 s ahead, a correct client's approved payment was refused for good with `fee_limit_exceeded`. One node must not cause that, so it was left out.

**Tests.** `client.TestAuthorizationThatExpiresByTheClusterClockIsRebuilt`, and the tests of a slow clock in `offers.test.ts`, one of which is an expected failure.

**Later.** 7b1053ee removed `TestAuthorizationThatExpiresByTheClusterClockIsRebuilt`. That commit fixed the bug (`client.TestAuthorizationFollowsTheClusterClock`).
