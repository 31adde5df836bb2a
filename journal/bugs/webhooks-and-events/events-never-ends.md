# `cuvane events` never ended while an agent paid

**Found by** a model that tested the admin's commands, at 300 payments a second and a round trip of 60 ms.

**Cause.** It ended only at an empty page, which needs a round trip without an event.

**Fix.** A page of events has `last_sequence`, and the command ends at that of its first page. The audit head's count would not do, because
sequence numbers jump after a recovery, and a time would depend on the client's clock. A cursor file is also decoded strictly now:
a profile has the same keys, and was overwritten.

**Cost.** One more field in the API's answer.

**Tests.** `cli.TestEventsEndsWhileEventsArrive`, `cli.TestScripts/local-errors`, `ledger.TestCursorOfLostEventsSkipsNoEventAfterRecovery`.
