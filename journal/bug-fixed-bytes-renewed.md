# An outage gave fixed bytes a new lifetime

**Found by** a model that tested the clients and connectors.

**How it showed.** After an outage of 65 s, a prebuilt Solana transaction was signed and counted although its blockhash had expired.

**Cause.** After a late rejection the SDKs called the builder again, got the same bytes, and computed `valid_until` from the present.

**Fix.** Equal Solana bytes keep the age of their first build, so the call ends with `InvalidTransactionError` and the request ID stays usable. A new call with the same bytes still starts a new lifetime.

**Cost.** Up to three more rejected submissions.

**Tests.** `client.TestOutageDoesNotRenewFixedBytes` and `retry.test.ts`.
