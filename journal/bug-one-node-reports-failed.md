# One node could report a signed payment as `failed`

**Found by** a model that read the manual's limits and the journal.

**How it showed.** A node that answered `failed`, or `refused` with `before_recovery`, ended the call. The SDKs asked no other node, although the log had the signature.

**Cause.** Neither answer had a receipt.

**Fix.** Both have the receipt of a failure, which says that the log will return no signature for the request ID. Its leaf has a prefix of its own, so that no client can take it for a refusal's. The request names the kind of verdict, because a replica that is behind still has the seal's.

**What remains.** A dishonest leader can still spoil a seal, which makes a true failure. Other reads, lists and a 202 rest on one node. A receipt proves a fact that never changes, and those answers change with each entry.

**Cost.** One more round trip for such an answer, and one byte for each payment in a request for receipts. A new client gets an unknown outcome for it from earlier nodes.

**Test.** `client.TestForgedFailureIsNoVerdict`, `ledger.TestOnlyAFailureHasAFailureVerdict`, and TypeScript's `retry.test.ts`.

`client.TestOneNodeCannotHideAFreezeFromARead` is an expected failure for what remains open.
