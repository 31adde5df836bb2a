# One node could pass off another payment's transaction

**Found by** a model that tested the clients.

**How it showed.** A node answered a `PUT` with 409, and the following `GET` with an earlier payment's transaction and signature. Both SDKs
returned $90 to one payee as the result of $1 to another.

**Cause.** The SDKs checked only that the signature fitted the bytes in the same answer.

**Fix.** The read of a signed payment has a receipt over its request ID, intent, withdrawn units and bytes, and a wallet handle requires it.
After a conflict that no payment confirms, the SDKs submit again. An agent's call no longer takes a withdrawal for its own payment. Decoding
the bytes was rejected: an EIP-1559 transaction, or one with a seller's memo, does not name its request, so an earlier payment with equal
terms would pass.

**Cost.** Reading one signed payment takes one more round trip between the nodes, and gets 503 without a receipt. A first `PUT` is
unchanged. These SDKs cannot resume a signed payment on earlier nodes.

**Tests.** `client.TestRejectsTransactionOfAnotherPayment`, `client.TestWithdrawalIsNoPaymentOfAnAgent`,
`ledger.TestOnlyRefusedOrSealedPaymentHasVerdict`, and TypeScript's `retry.test.ts`.
