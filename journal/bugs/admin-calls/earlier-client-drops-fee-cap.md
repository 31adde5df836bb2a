# An earlier client removed the daily fee cap

**Found by** a model that tested the admin's command line, and by one that tested the clients.

**How it showed.** `unfreeze` or `policy apply` of the second release exited with 0 and raised a wallet's fee cap from 0.001 to 2.5 ETH,
with nothing in the diff.

**Cause.** Clients ignore unknown keys of an answer, and a `PUT` replaces the whole policy.

**Fix.** A client states the policy schema that it knows in the signed query, as `policy_schema=2`. From entry version 3, the ledger rejects
an edit that removes a key of a later schema. A key that is added later takes the next schema. Keeping the cap silently was no option,
because the policy in force must be the one that the admins signed.

**Cost.** Clients of the third release know the fee caps but do not say so. They can change a cap and cannot remove it.

**Test.** `ledger.TestEarlierClientCannotRemoveAFeeCap`.
