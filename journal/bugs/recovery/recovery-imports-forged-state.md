# A recovery imported a forged state

**Found by** a model that reviewed the defenses against dishonest operators. A model that tested the recovery's fixes noticed the missing comparison of hashes.

**Symptom.** The only survivor replaced a payee in its state. After `recover apply --copy-from`, honest replicas allowed that payee. By reading, a copy of another recovery's log was imported too.

**Cause.** `apply` checked only a copy's indexes and its node.

**Fix.** The plan holds the heads of the logs that can supply a copy, and a shard of a copy that leads to none is skipped. `audit.VerifyState` then replays each business's signed changes.
The stored policies, wallets and authorized withdrawals must follow from them, pending votes need their signatures, and addresses their proofs. It also runs on a copy that is used as `data_dir`.

**Still open.** Nothing signs that the copy has every payment, or that its last change is the latest. Totals, request IDs and open payments are [checked too](../../verifying-a-copied-state.md).

**No check can close it.** The operator keeps its data from before a payment or an edit, and appends one empty entry with a later stamp. Nobody signs entries, so an honest
follower has the same bytes if that request was never sent. The other operators have lost all that could tell the two cases apart, so a check that rejects the forgery
also rejects the honest only copy. The stamp even moves `lost_since` past the payment. These designs were considered and not built:

| Design | Why it fails |
| --- | --- |
| Compute totals and request IDs from the copy's payments, or replay its whole log | The ledger itself made the forged state, so it is consistent. |
| Compare a digest of the state with a second survivor's | There may be none. If there is, the forger claims a log that starts after that survivor's ends. |
| Require a checkpoint that three operators signed | The forger supplies a genuine earlier one. An honest survivor would lose every payment since its last. |

Only the agents' and admins' own records and the chain show the omission.

**Cost.** `apply` verifies every admin change of a copied shard, in memory that grows with one business's changes. A copy of a node that sent no report is no longer accepted.

**Tests.** `sim.TestRecoveryImportsNoForgedPolicy`, `recovery.TestImportSkipsACopyOfAnotherLog`.
