# An open wallet kept an outdated max_authorization_seconds

**Found by** a model that tested the clients, after the [fix of the default validity](default-validity-exceeds-policy.md).

**How it showed.** After the limit rose from 0 to 3,600, an open handle still signed authorizations of 1 s. After it fell, each concurrent payment downloaded the policy, which took up to 10.7 s with 10,000 payees. A handle that skipped dry runs had an approved payment refused.

**Cause.** A handle read the policy only after a dry run's rejection, and once for each payment.

**Fix.** While the policy shortens the validity, each payment has a dry run, whose answer has the policy's version. A new version causes one read, which concurrent calls share. A Base payment above an approval tier always has a dry run. The x402 builder follows the same rules.

**Cost.** One more round trip for Base payments that need approval. Under a limit below 600, payments wait for one read after each edit.

**Open.** A handle that skips dry runs has its first payments refused after the limit falls below 600; a fix would add a round trip to every Base payment, and was not tried. A slow local clock [shortens the validity](../clocks/slow-clock-shortens-authorization.md) by its error.

**Tests.** `evm.TestDefaultValidityFollowsThePolicy`, and the tests of `max_authorization_seconds` and of a slow clock in `offers.test.ts`. The open cases are expected failures.

**Later.** 7b1053ee fixed both open cases: the SDKs cache no policy, and invalid bytes get a rejection that keeps the request ID (`ledger.TestRejectedBytesLeaveTheRequestIDUnused`, `client.TestAuthorizationFollowsTheClusterClock`).
