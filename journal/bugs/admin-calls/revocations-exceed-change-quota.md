# Revocations stored policies beyond the change quota

**Found by** a model that tested the core. It was the cost of [letting no quota stop a removal](quota-blocks-removal.md).

**How it showed.** After the quota's 429, 120 revocations in six wallets with 1,000 agents and 9,000 payees each grew `data_dir` by 187 MiB in 5 s.
By extrapolation, the wallets of one day's quota allow 150 GiB. It takes a quorum of admins. Payments have no disk quota either.

**Cause.** Each version of a wallet's policy is an event with the whole policy.

**Fix.** Beyond the quota, and from entry version 3 on, that event holds the revoked key instead of the policy. Lists and `audit verify` derive the policy from
the previous one, and compare it with the event's ID.

**Cost.** A new form of event, which earlier releases of `audit verify` reject. Listing one reads up to 1,000 earlier events of its wallet.
An edit of up to 16 KiB that removes a key is still unlimited. Like a payment, it stores bytes in proportion to those that were sent.

**Designs that were not built.** A limit on revocations brings back the worse bug. Charging each agent's removal when it is added makes a wallet with 1,000
agents and 10,000 payees cost two thirds of a day's quota.

**Tests.** `ledger.TestRevocationBeyondTheQuotaStoresNoWholePolicy`, `audit.TestVerifyDerivesThePolicyOfARevokedAgent`.
