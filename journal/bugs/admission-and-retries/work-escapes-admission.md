# Rotations, creations and long polls escaped admission

**Found by** the models that tested the ledger, signing and the node's front.

| Calls of one business | Effect on others | Cause | Fix |
| --- | --- | --- | --- |
| 40 concurrent rotations of 1,000 wallets | Payments took 5 s | A body of 7 KB stores 1,000 policies. | A business runs one [large rotation](../admin-calls/rotation-pacing-delays-revocations.md) at a time, and then pauses for three times its duration. |
| Rotations beside 24,000 open payments | 13 s | Each computed all deadlines of the shard. | Only the rotated wallets' deadlines are computed. |
| 3,000 single creations | A creation took 24 s | Admission did not count key batches. | A fair queue bounds the batches of running creations. |
| Repeats of a creation | 8 s | Large answers were built outside any queue. | They count as pages. |
| 10,000 calls that wait for approval | Six changes of leader in 20 s | Each event of the business woke every poll. | A poll of a payment watches only that payment. Each read of a held poll of events is admitted as a list. |

**Cost.** A large rotation takes up to 0.5 s longer for each further request. A business has at most 64 key batches in progress.
Freezes use none of the new queues.

**Tests.** Those of `node/server/pacing_test.go`, `sim.TestWatcherOfAPaymentWakesOnlyForThatPayment` and
`ledger.TestRotationComputesOnlyItsWalletsDeadlines`.
