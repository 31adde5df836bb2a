# `unfreeze` needed room in the rejection table

**Found by** a model that tested the clients. It was a regression of [an earlier fix](unfreeze-ignores-its-start.md), and was never released.

**How it showed.** After five agents of a business had got 1,000 rejections each, `unfreeze` exited with 13 for about 5 minutes. So did an admin's 1,001st unfreeze in 5 minutes.

**Cause.** The zero `freeze_id` draws a recorded rejection. Without room for it, a 429 replaced the 409, and lacked the freeze's ID.

**Fix.** The leader's 429 has `freeze_id` and `freeze_age_ms`, which the SDKs read from any rejection. A 429 promises nothing about a replay, so it needs no record.

**Rejected approach.** A 409 without a record. A request with the zero ID can take effect after the cluster's time has stepped back, so a replay could contradict that 409.

**Cost.** Each unfreeze still records a rejection if there is room.

**Two missed cases.** The 429 still lacked the ID if the table filled while the rejection was replicated, or if only `Apply` found the conflict. All three now use `ledger.ReplaceRejection`, which changes no verdict.

**Tests.** `ledger.TestUnfreezeNeedsNoRoomInTheRejectionTable`, `ledger.TestLateFreezeConflictNeedsNoRoomInTheRejectionTable`,
`sim.TestUnfreezeGetsTheFreezeIDIfTheRejectionTableFillsAfterItsPrecheck`.

**The exit code.** A model that tested the clients then found that an unfreeze that met a later freeze exited with 13 and advised a repetition, because the command line ignored the 429's `freeze_id`. It now exits with 6 and names the freeze (`cli.TestUnfreezeReportsAFreezeConflictInAQuotaError`).
