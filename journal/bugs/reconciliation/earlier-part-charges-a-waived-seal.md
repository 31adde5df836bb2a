# `--count-only-listed` does not waive a seal whose request ID is in an earlier part (open)

**Found by** a model that tested the reconciliation after its last fixes.

**How it showed.** A recovery dropped a seal of $40. The admins' list had another transaction of that request ID, and over 2,000 lines. $100 counted instead of $60, and an allowed payment was refused.

**Cause.** Only the last part has the flag. Since [different bytes add up](two-transactions-without-id-count-once.md), an earlier part charges the seal and the line, and the waiver keeps what is charged.
That fix stays, because its bug let money pass a cap, and this one only counts too much.

**No fix was tried.** A lead: allow the flag in each part. Sending the line alone with `--count-only-listed` corrects the total.

**Test.** `ledger.TestLastPartWaivesTheSealOfALineInAnEarlierPart` is expected to fail.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
