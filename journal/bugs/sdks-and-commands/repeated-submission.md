# An executed payment was reported as not submitted

**Found by** a model that tried public bug reports of other projects.

**How it showed.** A repeated MCP `pay` failed every time after the payment had executed, and told the model to repeat it. A v1 message was never accepted.

**Cause.** Real servers reject a transaction that they have, unlike the development verifier. Two copies of the encoder put the signature first.

**Fix.** `mcp` and `withdraw` share one sender, which looks the transaction up after a rejection. Matching the error would not do, because an
executed transaction later gets `BlockhashNotFound`. solana-go encodes the transaction.

**Cost.** One or two calls after a rejection.

**Tests.** `TestRepeatedSubmissionReportsTheEarlierOne` and `TestEveryAcceptedSolanaMessageIsSentInItsLayout` in `chainrpc`.
