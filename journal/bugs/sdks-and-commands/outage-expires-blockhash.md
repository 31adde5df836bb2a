# A long outage got a payment signed with an expired blockhash

**Found by** a model that tested the clients. With a timeout of 5 minutes and three nodes down for 70 s, an approved payment was `signed`, and could not execute.

**Cause.** The [fix for Base](../payments/outage-expires-authorization.md) read the lifetime from the bytes, and Solana's name none. It also left out withdrawals.

**Fix.** Both SDKs give Solana bytes 35 s from their build, and treat withdrawals like payments.

**Cost.** A timer for each Solana payment. Bytes that the cluster sealed just before the outage still come back expired.

**Tests.** `client.TestOutageLeadsToAFreshBlockhash`, and TypeScript's "an outage that outlasts a blockhash leads to fresh bytes".
