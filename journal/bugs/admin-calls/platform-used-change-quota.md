# A platform key, even a removed one, blocked a business's edits and withdrawals

**Found by** a model that tested access rules.

**How it showed.** The key repeated the business's creation, padded with spaces, until the admins got 429 for the rest of the day.

**Cause.** Every large request that got 200 was charged to the business, and the sender of the current policy could repeat it without a role.

**Fix.** From entry version 5 only an admin's request is charged to the business. Another key has 32 MiB a day of its own for each business. Only a former admin may repeat the policy without a role, so a removed platform key gets 403.

**Cost.** A platform that repeats a large creation more than that gets 429.

**Test.** `ledger.TestOnlyAdminsUseTheChangeQuota` and `ledger.TestPlatformCannotRepeatThePolicyOfItsFreeze`.
