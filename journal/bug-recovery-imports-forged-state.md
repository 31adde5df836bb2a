# A recovery imported a forged state (partly open)

**Found by** a model that reviewed the defenses against dishonest operators. A model that tested the recovery's fixes noticed the missing comparison of hashes.

**Symptom.** The only survivor replaced a payee in its state. After `recover apply --copy-from`, honest replicas allowed that payee. By reading, a copy of another recovery's log was imported too.

**Cause.** `apply` checked only a copy's indexes and its node.

**Fix.** The plan holds the heads of the logs that can supply a copy, and a shard of a copy that leads to none is skipped. `audit.VerifyState` then replays each business's signed changes.
The stored policies, wallets and authorized withdrawals must follow from them, pending votes need their signatures, and addresses their proofs. It also runs on a copy that is used as `data_dir`.

**Still open.** Nothing signs the totals, the used request IDs, the open payments, or that the last change is the latest. A dishonest operator can forge those, and the stored hash, in its own copy.
Only a second copy at the same index or the whole log could show that, and the only survivor of a loss may have neither.

**Cost.** `apply` verifies every admin change of a copied shard, in memory that grows with one business's changes. A copy of a node that sent no report is no longer accepted.

**Tests.** `sim.TestRecoveryImportsNoForgedPolicy`, `recovery.TestImportSkipsACopyOfAnotherLog`. `sim.TestRecoveryImportsNoForgedTotal` is expected to fail.
