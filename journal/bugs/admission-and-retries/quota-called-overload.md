# A quota that lasts until midnight was answered as an overload

**Found by** a model that tested time.

**How it showed.** An agent that sends 300 payments a second used its wallet's 100,000 refusals 5.6 minutes after its cap. From then on each call took 30 s and ended with an unknown outcome.

**Cause.** Every quota answered `overloaded` with `Retry-After: 1`, which the SDKs retry until their timeout.

**Fix.** Lasting quotas have the code `quota_exceeded`, name the reason, and give the time until they have room. Quotas that end when a person decides have no such time, and give 60 s: their deadline of up to 30 days would keep an obedient client waiting long after the decision. The status stays 429, which the hash chain covers, so no verdict changes.

**Cost.** A new code, and a field in forwarded answers.

**Tests.** `ledger.TestRefusalQuotaNamesItsEndAndEndsInAnIdleShard`, and the tests of each quota.
