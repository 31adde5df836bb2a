# Base payments got outcomes that no event showed

**Found by** a model that tried public bug reports of other projects.

**How it showed.** A paid authorization in a batch read `replaced`. A token call that moved nothing read `settled`. Two authorizations
with one nonce both read `settled` after one transfer.

**Cause.** A log index from `eth_getLogs` was applied to the receipt. A transaction needed only status 1. A batch's input also holds its failed calls.

**Fix.** Both events are found in the receipt. A token's transaction needs its `Transfer` event. An input with two validities for the
wallet's nonce gives `unknown`, because only a trace shows which call succeeded.

**Cost.** A token that takes a fee from each transfer reads `unknown`, with the transaction's ID.

**Tests.** `TestAuthorizationInABatch` and `TestTokenWithdrawalSettlesOnlyWithItsTransferEvent` in `settlement`.
