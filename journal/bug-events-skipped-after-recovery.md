# Event consumers skipped events after a recovery

**Found by** a model that tested the operator's tools.

**Symptom.** After a recovery that lost ten events, `cuvane events --follow` never printed the next ten, among them the freeze and seven signed payments.

**Cause.** The recovered log used the lost sequence numbers again.

**Fix.** The nonce of the recovery's freeze is its time in microseconds, and is added to the sequence numbers of all later events in the shard. They exceed every
lost number, also for a business that is created again, and after two recoveries from one backup. A fork recovery without a freeze appends a `Renumbering` for
the same effect. Positions in the hash chain stay dense, so the format of exports is unchanged.

The jump misses three cases: entries that the source held uncommitted, the kept side of a fork, and a cursor from a lost freeze with a far-future time.
For the first two, the command `Divergence` names the log time from which the logs may differ, and the events since then are also read with the new offset. A cursor that lies between their old and new numbers gets 409
with the last number that is certainly common. So does a cursor beyond the last event, with zero.

**Rejected.** An error for a cursor beyond the end alone misses a consumer that returns later. An epoch in the cursor misses every program that stores the bare
`sequence`, as the manual tells it to. Rewriting uncommitted entries forks every replica that holds them. Renumbering without the error would make consumers count payments twice.

**Cost.** One jump in the numbers, and 8 bytes in each later event. After a loss under load most consumers get the error, although their events usually survived. If the start of a fork is archived or unreported, all events are renumbered.
`audit verify` shows a renumbered event under its first number.

**Not covered, by reading.** A fork recovery that is begun again after its source is lost no longer knows where the fork began.

**Tests.** `ledger.TestCursorOfLostEventsSkipsNoEventAfterRecovery`, `ledger.TestCursorIsAConflictExactlyIfItsEventWasRenumbered`, `ledger.TestCursorAfterALostLargeNonceIsAConflict`,
`sim.TestCursorSkipsNoEventOfUncommittedEntries`, `e2e.TestRecoveryFromBackups`, `e2e.TestRecoveryOfAForkThatSignedOnOneSide`.
