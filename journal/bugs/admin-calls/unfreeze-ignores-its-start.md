# An unfreeze ignored its start after a long prompt or a new version

**Found by** a model that tested [the previous fix](command-lifts-a-later-freeze.md).

**How it showed.** A prompt that was confirmed 305 s after a repeated freeze lifted it. `unfreeze --yes` with delayed reads lifted a later freeze that had made a version.

**Cause.** Clients compare their start only with the age in a conflict. The ledger gave none if the timestamp or the version proved that the edit was *signed* after the freeze.

**Fix.** An edit with an explicit start sends a zero `freeze_id`, and gets the conflict whatever its timestamp is. A frozen version stores its time in the record
that repeated freezes use. An answer's latency counts against the age, so the SDKs send the same signed request up to 10 times before they return the conflict.

**Rejected.** Refusing old starts in the client leaves a fast clock's window open. The history has the version's time, but no read has the cluster's time to compare it with.
Returning the conflict after a lost answer was tried and reverted: one dishonest node could then deny an unfreeze that took effect.

**Cost.** A command's unfreeze uploads its body twice and logs a rejection. With 5 copies, none of 300 commands and 1 of 450 SDK calls with `startedAt` got a false conflict
directly after a freeze, on a busy machine. Ages do not grow while log time is ahead of the clocks, which can delay the unfreeze of a recent freeze.

**A missed case.** A version from that period had no age, and was lifted. Its record now also has the lag of its entry's stamp, and the leader measures the age from
that stamp until log time moves again: `ledger.TestFrozenVersionHasAnAgeWhileLogTimeIsAheadOfTheClocks`. That adds an optional field in entry version 3. It was not run on real processes.

**Open.** If the time steps back after the freeze, the age is negative, and the version is lifted as before. Refusing that was not built: it would block each unfreeze for the step's length.
`ledger.TestFrozenVersionHasAnAgeAfterALaterStepBack` is expected to fail.

**Tests.** `ledger.TestUnfreezeWithAZeroFreezeIDGetsTheAgeOfTheLatestFreeze`, `client/unfreeze_test.go`, and TypeScript's "startedAt covers a freeze that made a version".

**Later.** a86c658b removed `TestFrozenVersionHasAnAgeAfterALaterStepBack`. That commit fixed the bug: an unfreeze names the freeze that it has read, and no age decides (`client.TestEditLiftsOnlyTheFreezeThatWasRead`).
