# The simulated admin named another wallet's freeze

**Found by** seed 7000050 of `TestRandomFaultsAfterUpgradeAndRecovery`.

**How it showed.** An unfreeze got 409, which was right.

**Cause.** The admin created a wallet from a frozen one's policy, and kept that wallet's `freeze_id`.

**Fix.** It keeps the ID from the creation's answer.

**Cost.** None.

**Test.** `sim.TestWalletThatIsCreatedFrozenSignsAfterItsUnfreeze`.
