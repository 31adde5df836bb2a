# An outage gave fixed bytes a new lifetime

**Found by** a model that tested the clients and connectors.

**How it showed.** After an outage of 65 s, a prebuilt Solana transaction was signed and counted although its blockhash had expired.

**Cause.** After a late rejection the SDKs called the builder again, got the same bytes, and computed `valid_until` from the present.

**Fix.** Equal Solana bytes keep the age of their first build, so the call ends with `InvalidTransactionError` and the request ID stays usable. A process remembers the age of its last 4,096 unsigned transactions, so a new call keeps it too. Another process cannot know it, because the bytes name no time.

**Cost.** Up to three more rejected submissions. A builder whose blockhash never changes cannot resume a payment after 35 s.

**Tests.** `client.TestOutageDoesNotRenewFixedBytes`, `client.TestNewCallDoesNotRenewFixedBytes`, `retry.test.ts` and `unsettleable.test.ts`.

`client.TestAnotherProcessDoesNotRenewFixedBytes` is an expected failure for what remains open.
No SDK can fix it: the bytes name no time, the cluster stored nothing during the outage, and a builder of fixed bytes has no server to ask.
