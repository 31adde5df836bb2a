# One node could report a signed payment as `failed`

**Found by** a model that read the manual's limits and the journal.

**How it showed.** A node that answered `failed`, or `refused` with `before_recovery`, ended the call. The SDKs asked no other node, although the log had the signature.

**Cause.** Neither answer had a receipt.

**Fix.** Both have the receipt of a failure, which says that the log will return no signature for the request ID. Its leaf has a prefix of its own, so that no client can take it for a refusal's. The request names the kind of verdict, because a replica that is behind still has the seal's.

**What remains.** A dishonest leader can still spoil a seal, which makes a true failure. Other reads, lists and a 202 rest on one node. A receipt proves a fact that never changes, and those answers change with each entry.

**Failed attempt, for reads.** Asking several nodes proves nothing, because each forwards a read to the leader. In a prototype each node therefore answered the read of a wallet from its own replica, after the leader's answer, and a client waited for equal policies. On five processes:

| Peers' round trip, operators up | One node's answer | Two or three equal answers | With one false answer |
| --- | --- | --- | --- |
| Loopback, 5 | 3 ms | 9 to 11 ms | Always a result |
| 70 ms, 5 | 74 ms | 149 ms | Always a result |
| 70 ms, 3 | 75 ms | 150 ms | Three equal answers in none of 12 reads |

The SDK's single read ran on the same prototype. Two equal answers survive one liar, but the threat model has two. Neither count proves that an answer is current: only the leader's barrier orders a follower's read, and the leader may be the liar. With that barrier left out and delayed links, 3 of 60 honest answers lacked an acknowledged edit. By the same means a leader can keep a freeze from two followers, whose answers then equal its false one.

A sound read must be a log entry with a nonce, whose result gets a receipt. That needs a new kind of entry and of leaf, both SDKs and the verifiers, and a write for each read. It has not been built.

**Cost.** One more round trip for such an answer, and one byte for each payment in a request for receipts. A new client gets an unknown outcome for it from earlier nodes.

**Test.** `client.TestForgedFailureIsNoVerdict`, `ledger.TestOnlyAFailureHasAFailureVerdict`, and TypeScript's `retry.test.ts`.

`client.TestOneNodeCannotHideAFreezeFromARead` is an expected failure for what remains open.
