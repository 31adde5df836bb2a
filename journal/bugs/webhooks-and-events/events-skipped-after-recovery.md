# Event consumers skipped events after a recovery

**Found by** a model that tested the operator's tools.

**Symptom.** After a recovery that lost ten events, `cuvane events --follow` never printed the next ten, among them the freeze and seven signed payments.

**Cause.** The recovered log used the lost sequence numbers again.

**Fix.** The nonce of the recovery's freeze is its time in microseconds, and is added to the sequence numbers of all events in the shard. They exceed every
lost number, also for a business that is created again, and after two recoveries from one backup. A fork recovery without a freeze appends a `Renumbering` for
the same effect. Positions in the hash chain stay dense, so the format of exports is unchanged.

Every cursor outside the new range, except zero, gets 409.

**Failed attempts.** Renumbering only later events missed uncommitted entries and the kept side of a fork. Renumbering from a signed log time missed a recovery
from a newer backup, and a fork recovery that was begun again: a model that tested repeated recoveries showed both. A log cannot know all other logs that a consumer has followed.

**Rejected.** An error for a cursor beyond the end alone misses a consumer that returns later. An epoch in the cursor misses every program that stores the bare
`sequence`, as the manual tells it to. Rewriting uncommitted entries forks every replica that holds them. Renumbering without the error would make consumers count payments twice.

**Cost.** After each recovery, every consumer reads its whole history again. One dishonest leader can cause that too, with a `Renumbering`.
Each later event has 8 more bytes. `audit verify` shows an event under its first number.

**Tests.** `ledger.TestCursorOfLostEventsSkipsNoEventAfterRecovery`, `ledger.TestEveryCursorFromBeforeARecoveryIsAConflict`, `ledger.TestCursorAfterALostLargeNonceIsAConflict`,
`sim.TestCursorSkipsNoEventOfUncommittedEntries`, `sim.TestRandomRepeatedRecoveries`, `e2e.TestRecoveryFromBackups`, `e2e.TestRecoveryOfAForkThatSignedOnOneSide`.
