# One node passed off an earlier payment that had identical bytes

**Found by** a model that tested the clients' fixes.

**How it showed.** A proxy answered a dry run with "allowed", and the `PUT` with the earlier signature. Both SDKs reported a signed payment
that the ledger did not have.

**Cause.** The answer to a `PUT` needed no receipt, on the assumption that the caller's bytes are unique. `Client.GetPayment` ignored the
receipt that it got.

**Fix.** Unless the bytes have the memo or the nonce of their request ID, the SDKs send `Cuvane-Require-Receipt` and verify the seal's
receipt. Every read of one payment verifies it too. A `GET` after the `PUT` would not do, because a revoked agent may retry its payment but
not read it.

**Cost.** Such payments wait for a receipt. The API has one more header, and forwarded calls have version 3.

**Tests.** `client.TestIdenticalBytesDoNotGetEarlierSignature`, `client.TestForwardedSubmissionHasReceiptOnlyIfBytesLackRequestID`,
`client.TestClientRequiresReceiptOfSignedPayment`, and TypeScript's `receipt.test.ts`.
