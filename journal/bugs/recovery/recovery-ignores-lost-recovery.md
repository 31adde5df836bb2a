# A recovery ignored an earlier one whose log was lost

**Found by** the model that fixed [refusals after a fork](../forks/fork-keeps-refusal-of-signed-payment.md), as a case that its fix left open.

**Symptom.** A shard is recovered from an old backup, signs a payment, and loses every disk. After a recovery from newer data of the original log, the payment read `refused`.
If that data had run meanwhile, `lost_since` was after the payment. With three intact voters of the original log, `approve` saw no need for a recovery.

**Cause.** A plan followed only from the surviving logs, and none of them had the first recovery.

**Fix.** `approve` and `apply` store the approval beside the key file. Reports hold the applied plans, and `approve --previous` takes any operator's copy.
If the source's epoch precedes such a plan, the new one freezes the shard, gets a later time and term, and starts the loss no later.
An approver refuses a plan that one of its approvals would change. Any two quorums share an operator, so no plan ignores an earlier one while the approvers keep their files.

**Rejected, by reading.**

- Putting every approved plan into reports. A discarded plan with an unknown start would then supersede every refusal.
- Letting each approver add its own files. Their plans would differ.
- The anchor, which the procedure removes and which must never be backed up. The manifest is never rewritten.
- Ignoring a plan that only an empty node reports as applied. The source, or a copy of its data, may have applied it and signed. An abandoned plan thus counts as missed, which is the safe error.
- Archives. They are optional, and a log can sign long before its first entry is archived.

**Still open.** All stored approvals can be lost, and earlier releases stored none. The inputs are then those of a first recovery from the same data,
so the only safe plan would supersede every refusal and report 1970 in every recovery. Nodes do not read the files, so three original machines that are started against the manual still form a quorum.

**Cost.** `approve` and `apply` need a writable directory for `key_file` or `anchor_file`. Discarding an approval takes removing its stored copy too.
A fork recovery that is begun again from a log without the first attempt always freezes. Reports and plans have new fields.

**Tests.** `e2e.TestRecoveryFromANewerBackupAccountsForALostRecovery`, `sim.TestRecoveryFromANewerBackupRefusesNoSignedPayment`, `sim.TestLostSincePrecedesThePaymentsOfALostRecovery`,
`recovery.TestLossStartsAtTheFirstMissedRecovery`. `sim.TestRecoveryWithoutStoredApprovalsRefusesNoSignedPayment` is expected to fail.

`sim.TestLostSinceWithoutStoredApprovalsPrecedesTheLostPayments` and `sim.TestThreeVotersWithoutStoredApprovalsGetAPlan` are expected to fail too.

**Later.** `TestRecoveryWithoutStoredApprovalsRefusesNoSignedPayment` is now an ordinary test. d550c113 removed `TestLostSinceWithoutStoredApprovalsPrecedesTheLostPayments` and `TestThreeVotersWithoutStoredApprovalsGetAPlan`. That case is an [inherent limit](../../../docs/threat-model.md#lost-data), which names their successors.
