# Event consumers skipped events after a recovery

**Found by** a model that tested the operator's tools.

**Symptom.** After a recovery that lost ten events, `cuvane events --follow` never printed the next ten, among them the freeze and seven signed payments.

**Cause.** The recovered log used the lost sequence numbers again.

**Fix.** The nonce of the recovery's freeze is its time in microseconds, and is added to the sequence numbers of all later events in the shard. They exceed every
lost number, also for a business that is created again, and after two recoveries from one backup. A fork recovery without a freeze appends a `Renumbering` for
the same effect. Positions in the hash chain stay dense, so the format of exports is unchanged.

**Rejected.** An error for a cursor beyond the end misses a consumer that returns later. An epoch in the cursor misses every program that stores the bare
`sequence`, as the manual tells it to.

**Cost.** One jump in the numbers, and 8 bytes in each later event. An entry that the source held uncommitted precedes the jump, so a consumer can still miss its event,
but it sees the freeze.

**Open.** That event, and after a fork the kept side's events, can be missed (`sim.TestCursorSkipsNoEventOfUncommittedEntries`). No survivor knows whether such an entry was committed, and the cursor is the
same either way, so any fix must repeat events. Two were designed and rejected. Rewriting the first uncommitted entry with a `Renumbering` forks every replica, archive and export that holds the original. Renumbering at
read time gives one event two numbers, so consumers would count payments twice after the usual recovery, in which those entries were committed.

**Tests.** `ledger.TestCursorOfLostEventsSkipsNoEventAfterRecovery`, `e2e.TestRecoveryFromBackups`, `e2e.TestRecoveryOfAForkThatSignedOnOneSide`.
