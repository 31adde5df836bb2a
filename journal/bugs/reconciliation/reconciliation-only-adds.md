# Corrections of a reconciliation were acknowledged and ignored

**Found by** a model that tested backups, recoveries and upgrades, and a model that tested the import of copied states.

**How it showed.** A payment that waited for approval at the recovery stayed in its agent's `total_cap` after a line with amount 0. A line with another payee or agent moved nothing. A dropped payment never counted for a wallet that was created again after the first list.

**Cause.** A request ID counted the largest of its open payment, its dropped seals and its lines, and only differences were charged, to whichever payee came first. The charge of a missing wallet was marked as complete.

**Fix.** An admin's line replaces the open payment and the only dropped seal of its request ID. After each line, the stored charges are compared with what each payee and agent should have: the excess is refunded, and the rest is charged. A charge that only the business got is made again once a line finds the wallet. A seal of this log keeps its amount, and of several dropped seals each needs its own line or `--count-only-listed`, because a line may describe only one.

**Rejected.** Refunding everything at each line: repeating yesterday's list would charge today.

**Cost.** A rule of entry version 5, and two flags in the stored request. The check of a copy has no lower bound for a request ID whose lines disagree.

**Tests.** `ledger.TestRandomListsCountTheLatestLineOfEachRequestID`, `ledger.TestLineOfOneSealLeavesTheOthersCounted` and `ledger.TestWalletThatVersion4ChargedOnlyToItsBusinessGetsItsLine`.
