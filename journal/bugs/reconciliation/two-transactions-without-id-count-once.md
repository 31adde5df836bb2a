# Two transactions of one request ID counted once if their lines had no ID

**Found by** a model that tested the operator's tools.

**How it showed.** Two lost logs had signed one request ID with different bytes. The list had both $40 lines with `transaction` and without `transaction_id`. $40 counted, and $140 were signed under a cap of $100.

**Cause.** The ledger identified a transaction only by its ID, so all lines without one were the same transaction. Such a line also replaced a dropped seal with other bytes.

**Fix.** From entry version 5, the ledger stores the payload hashes of lines and dropped seals. Different payloads always add up. A line with neither an ID nor bytes is rejected if it could replace several transactions.

**A missed case,** found by the same model. A seal in the plan and a line with other bytes counted only the larger amount, unless the admins sent the operator's file. They now add up (`ledger.TestLineWithOtherBytesCountsBesideASealOfThePlan`). A further seal can then lower what is left to count, so that difference stops at zero (`ledger.TestSealWithTheBytesOfALineLeavesABoundedUnreconciledAmount`).

**Cost.** About 40 bytes for each stored line and seal. A line with wrong bytes and no ID is withdrawn with the amount `"0"`, because a line with other bytes no longer replaces it.

**Limit.** A line that an earlier release has applied has no stored hash, so the next line without an ID replaces it. A seal that it has applied has none either, and adds to another transaction only with its line.

**Tests.** `ledger.TestLinesWithoutAnIDCountOnceForEachPayload`, `ledger.TestLineWithOtherBytesCountsBesideADroppedSeal`, `ledger.TestLineThatCouldReplaceSeveralTransactionsIsRejected`, and the seeded `ledger.TestRandomLinesCountEachPayloadOnce`.

**Later.** `ledger.TestLineWithOtherBytesCountsBesideALineOfVersion4` and `ledger.TestLineWithOtherBytesCountsBesideASealOfVersion4` are expected failures for those limits.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
