# An uncommitted entry refused a payment that the lost log signed

**Found by** a model that tested the recovery's fixes. 6bd499d has it too.

**Symptom.** A leader appends two $60 payments under a $100 cap, and fails before it commits them. Three others sign the second on its retry, and lose their disks.
After a recovery from the old leader, that payment read `refused` with `daily_cap_exceeded`, so the agent could pay again under a new request ID.
An uncommitted freeze, cancellation, rejection or expiry had the same effect.

**Cause.** `PlanRecovery` continues after the source's last entry, so its uncommitted tail gets ordinary verdicts before the freeze. `endReservationsAfterLoss` reaches only payments that are still open then.

**Fix.** The source's report has the log time of its first uncommitted entry. Three operators sign it in the new command `Divergence`, which is valid only in the freeze's entry, so no leader can void refusals with it.
That entry gives each refusal since that time a second final event, `failed` with `outcome_unknown`. Reads, retries, lists and events then show only the second. The next entry charges it, so that the charge falls on the day of the recovery.

**Rejected.** No survivor knows whether the tail was committed.

- Truncating it drops committed seals that a survivor holds.
- Changing its verdicts in place forks any replica that has applied it.
- Appending it again after the freeze changes verdicts, and with them the serial numbers that its seals name.
- Pointing the request key at the second event is impossible, because the value of a hashed key never changes. A separate key links the two events.

**Cost.** A refusal that was committed and returned, but lies beyond the source's stored commit index, also becomes `outcome_unknown`. It then counts against the caps.
Its `day` is that of the last surviving entry. An export holds both events, and each read of a refusal looks up one more key.

**Not covered, by reading.** A second recovery from a replica that had committed part of the tail, but had not received the first recovery's freeze.

**Tests.** `sim.TestUncommittedEntryRefusesNoSignedPayment`, `ledger.TestUncommittedRefusalsEndWithAnUnknownOutcome`, `ledger.TestDivergenceNeedsThreeSignaturesAndItsIndex`, `audit.TestOnlyAnUnknownOutcomeSupersedesARefusal`.

**Later.** Since feba2200 each recovery marks all earlier refusals and withholds their receipts, whatever its source had committed, which covers that case (`ledger.TestRefusalBeforeARecoveryIsNoProof`).
