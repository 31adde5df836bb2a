# A recovery could lose a shard's first denial unnoticed

**Found by** a model that collected the known limits.

**How it showed.** A denied payee was paid after the unfreeze, unless the platform had once run `confirm-restrictions` in advance.

**Cause.** A shard waited for the platform only if its surviving log had a restriction.

**Fix.** Every recovery that freezes a shard waits for the confirmation.

**Cost.** A rule of entry version 5. A platform without restrictions has one more step in each recovery.

**Tests.** `ledger.TestRecoveryAwaitsThePlatformEvenBeforeItsFirstRestriction` and `e2e.TestLostSuspensionLetsNoPaymentBeSigned`.
