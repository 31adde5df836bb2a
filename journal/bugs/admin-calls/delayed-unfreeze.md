# A delayed unfreeze from a fast clock lifted a repeated freeze

**Found by** the model that fixed [repeated freezes](repeated-freeze-stops-nothing.md), as a limit of that fix.

**How it showed.** An unfreeze from a clock that was a minute ahead was in transit when an admin froze the target again. It lifted that freeze.

**Cause.** A repeated freeze makes no version, so only timestamps ordered the two.

**Fix.** A repeated freeze has an ID, the hash of its signature. An unfreeze must have that ID in its signed query, or a timestamp that no
accepted clock showed at the freeze. Otherwise it gets 409 with the ID and the freeze's age. The SDKs send the edit again with the ID only if
that age exceeds the duration of their call.

**Rejected designs.** A counter is predictable, so a dishonest node could obtain a vote against a future freeze. An SDK that always answered
the 409, or that first read the ID, would lift a freeze that came while its first message was delayed.

**Cost.** Earlier clients wait 5 minutes after a repeated freeze, plus the lag of their clock. The SDKs send such an unfreeze twice, and
return the 409 if it begins within about one answer's latency after the freeze. A forward step of log time during the call overstates the age.

**Tests.** `ledger.TestDelayedVoteFromAFastClockDoesNotLiftARenewedFreeze`, `client/unfreeze_test.go`, and TypeScript's "an unfreeze lifts a
repeated freeze only if that is older than the call".
