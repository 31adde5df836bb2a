# After two recoveries on one day, a listed payee used up the unlisted cap

- **Found by** a model that tested the operator's tools.
- **How it showed:** a payee was added between two recoveries. Its payment that the second one lost counted as unlisted, and an allowed payment got a final `unlisted_cap_exceeded`.
- **Cause:** all of a wallet's provisional sums shared the log index of the day's first recovery.
- **Fix:** each payee's sum has its own.
- **What remains:** a payee with lost payments in both recoveries, which was removed and added again between them, keeps the first index. Both payments then count, unless the second's line has `"unlisted_payee": false`.
- **Cost:** a few bytes for each such payee.
- **Test:** `ledger.TestPayeeThatWasListedBetweenTwoRecoveriesCountsAsListedInTheSecond`.
- **Later:** `ledger.TestPayeeThatWasAddedAgainBetweenTwoRecoveriesCountsAsListedInTheSecond` is an expected failure for what remains.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
