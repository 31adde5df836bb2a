# Revocations store policies beyond the change quota

**Found by** a model that tested the core. **Open.** It is the cost of [letting no quota stop a removal](bug-quota-blocks-removal.md).

**How it shows.** After the quota's 429, 120 revocations in six wallets with 1,000 agents and 9,000 payees each grew `data_dir` by 187 MiB in 5 s.
By extrapolation, the wallets of one day's quota allow 150 GiB. It takes a quorum of admins. Payments have no disk quota either.

**Cause.** Each version of a wallet's policy is an event with the whole policy.

**Designs that were not built.** A limit on revocations brings back the worse bug. Charging each agent's removal when it is added makes a wallet with 1,000
agents and 10,000 payees cost two thirds of a day's quota. Storing only the difference would fix it, but changes the event format, and so every reader of
histories and `audit verify`.

**Test.** `ledger.TestRevocationBeyondTheQuotaStoresNoWholePolicy` is expected to fail.
