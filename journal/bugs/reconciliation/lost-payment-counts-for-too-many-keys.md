# A lost payment can count for too many keys (open)

**Found by** a model that tested reconciliations with random rotations and rollbacks among four keys. No agent's total was too low, but 30% to 43% were too high.

**Cause.** A reconciliation's line does not say whether its payment preceded a rotation. The ledger assumes that it preceded every rotation since the recovery, and every rotation of its key since that key's last seal. A model of exactly that rule gave all 576 totals of four runs on real processes, so there is no other cause. The excess needs a key that pays after it was rotated away and added again, or that inherits after its own rotation.

**Why it is open.** Take two lost histories: A pays and is rotated to B; or A is rotated to B, returns and pays. An admin who repeats the changes before the list sends the same requests for both, and B must inherit the payment in the first. So no rule is exact on these inputs, and the ledger takes the side on which no cap is exceeded. A line would have to name its position among the lost rotations, which agents' records and the chain do not hold. That was not built.

**Test.** `ledger.TestLostPaymentAfterARollbackCountsOnlyForItsAgent` expects the failure.

`ledger.TestLostPaymentOfAKeyThatWasAddedAgainCountsForNoSuccessor` is an expected failure for what remains open.

**If the rotation and the return of A survived,** the recovery's `LossTime` could show that the lost payment followed both. That was rejected. It is an estimate, which a dishonest source or the loss of the stored approvals makes too late. A's payment from before the rotation would then be missing from B's total, and B could exceed its cap.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
