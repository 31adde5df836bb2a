# The manual's rotation reached the limit of stored rotations

**Found by** a model that tested the ledger's fixes.

**Symptom.** After 52 rotations in 400 wallets, a new key was added, paid once, and became the target of a rotation, as the manual describes. That got 400.

**Cause.** A rotation to any key with a total searched all of the wallet's rotations for payments that both keys have. The limit also counted all of them, even if the search ended early.

**Fix.** A key stores whether a rotation has involved it, and otherwise shares no payment, so nothing is searched. Nor is it if one key is the other's successor. The limit counts the records that the search reads.

**Cost.** Five more bytes for a key that pays after its rotation. The check of a rotation to an earlier key repeats the search. Such a rotation can still need `--prefix`, which its error names.

**Test.** `ledger.TestChangeCrossesABoundedNumberOfRotations`.
