# A reconciliation counted each dropped payment twice

**Found by** a model that followed `docs/recovery.md` on real processes, and compared the budget with the signatures that clients had received.

**Symptom.** After a fork, the manual's command takes the admins' list and an operator's `dropped-payments` file. For 393 signatures of $1, the total was $522.
Either file alone gave a total within $1 of its signatures, and that payment had been in flight.

**Cause.** The operator's file names a transaction by its seal, the first 32 bytes of its signature. The admins name it by its signature, by the chain's ID, or not at all.
The ledger compared IDs for equality, and kept only the sum of their amounts.

**Fix.** The ledger stores each listed transaction with its cost. A seal and its signature are one transaction. Seals and the IDs that cannot be compared with
them are summed separately, and the larger sum counts. The stored cost also lets a later line raise an amount: a correction from $5 to $500 had been acknowledged and ignored.

| Rejected, by reading | Why |
| --- | --- |
| Skip a line whose ID is a seal of the plan | That seal and another signature of its request ID would count as one. |
| Take the largest sum of each ID length | Two transactions, of which one is listed without an ID, would count as one. |
| Merge the files in the CLI | They can arrive in different lists. |

**Limit.** On Base, a seal that the plan lacks looks like a transaction's hash. It counts beside a line that has no signature.
The file of the fourth release has no seals, so its lines count beside those with an ID: about 130 payments counted twice in one run.
The upgrade steps therefore finish a recovery with the release that began it.

## Three more findings of that test

| Symptom | Fix | Rejected |
| --- | --- | --- |
| An omitted request ID was refused after the unfreeze. A later list named its transaction, but it kept its receipt, and lists omitted the transaction. | Such a line advances the business's recovery index and event count. The first list was incomplete, so the other verdicts since then are in doubt too. | A mark for each request ID: one more lookup for each refusal that is read |
| `Sol` for the wallet `sol` was accepted, and the request ID was signed again. | The CLI rejects a missing wallet without `--allow-missing-wallets`. | A warning, which `--yes` and a long list hide |
| The transaction of a withdrawal that the lost log had signed got 403, "not authorized". | It gets `reconciliation_required` until the unfreeze. | |

**Tests.** `internal/core/ledger/lostrequest_test.go`, and `e2e.TestReconciliationEndsAWithdrawalFromAnEmptyWallet`.
