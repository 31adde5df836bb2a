# An uncommitted entry refuses a payment that the lost log signed (open)

**Found by** a model that tested the recovery's fixes. 6bd499d has it too.

**Symptom.** A leader appends two $60 payments under a $100 cap, and fails before it commits them. Three others sign the second on its retry, and lose their disks.
After a recovery from the old leader, that payment reads `refused` with `daily_cap_exceeded`, so the agent may pay again under a new request ID.
By reading, an uncommitted freeze, cancellation, rejection or expiry has the same effect.

**Cause.** `PlanRecovery` continues after the source's last entry, so its uncommitted tail gets ordinary verdicts before the freeze. `endAllReservations` reaches only payments that are still open then.

**Rejected, by reading.** No survivor knows whether the tail was committed.

- Truncating it drops committed seals that a survivor holds.
- Changing its verdicts in place forks any replica that has applied it.
- Appending it again after the freeze changes verdicts, and with them the serial numbers that its seals name.

**Design, not built.** Keep the tail's verdicts, and supersede its refusals.

1. The plan names the highest commit index in the reports. A new command of entry version 3 carries it next to the freeze, signed by the source. `wire.FreezeAll` is stored in change records, and stays as it is.
2. Events hold no log index, so the command also names the log time at that index. Each refusal decided at or after it gets a second final event through `markOutcomeUnknown`, in the first stamped entry after the freeze, so that the charge falls on the right day.
3. The request key then leads to the new event. `paymentIndex.addFinal` must replace a key, where it now assumes distinct ones, and lists must skip a superseded event.
4. `consumeRequestID` in the audit, the history checker and event consumers must accept `refused` followed by `outcome_unknown`, but only across a recovery's freeze.
5. No node may answer a read or sign a receipt between the tail and step 2.

**Cost of that design.** A refusal in the tail that was committed and returned also becomes `outcome_unknown`, and a consumer of events still sees the refusal first.

**Until then.** After a recovery, check the chain before paying again under a new request ID, also for a refusal from shortly before the loss.

**Test.** `sim.TestUncommittedEntryRefusesNoSignedPayment`, expected to fail.
