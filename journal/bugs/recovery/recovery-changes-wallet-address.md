# A recovery changed a wallet's address unnoticed

**Found by** a model that tested the operator's tools.

**Symptom.** The survivors held a wallet's creation but not its dealings, and the lost operators had returned an address. After the recovery the wallet existed with
another address, and passed the manual's check.

**Cause.** The keys were dealt again, and nothing recorded that.

**Fix.** The recovery's freeze marks every wallet that has no address yet. The API shows `address_may_have_changed`, and `business reconcile` and
`unfreeze --all` name those wallets. The first key cannot be brought back, because its dealings were only on the lost disks.

**Rejected.** Deleting such wallets: their creation is in the signed history, and a client that repeats it would get a new address without a warning.

**Cost.** The freeze reads each key batch once, and both commands list the wallets.

**Test.** `ledger.TestRecoveryMarksWalletsWithoutAnAddress`.
