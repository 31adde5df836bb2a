# `amount_above` let withdrawals of other assets pass

**Found in** the project's own records, as a documented limit. A node with `deny.amount_above` signed the withdrawal of any quantity of
SOL, ETH or another token.

**Cause.** The intent of such a withdrawal has no dollar amount, and the rule compared that zero with its limit.

**Fix.** The rule matches every withdrawal of an asset other than USDC, because a node knows no prices.

**Cost.** An operator with that rule also objects to small withdrawals of those assets.

**Test.** `config.TestAmountRuleDeniesWithdrawalsOfOtherAssets`.
