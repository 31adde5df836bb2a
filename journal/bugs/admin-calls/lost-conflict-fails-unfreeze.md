# One lost answer made an unfreeze fail

**Found by** a model that tested the [fix of delayed unfreezes](delayed-unfreeze.md), which caused it.

**How it showed.** The 409 with `freeze_id` was lost. Each later copy got "was rejected before" without the ID, so the SDKs sent no second edit.

**Cause.** Only `Apply` gave that conflict, and the leader answers a remembered rejection before `Apply`.

**Fix.** The leader gives the conflict itself, to every copy, and logs only the rejection. It measures the freeze's age with the time that it would stamp.

**Rejected.** Log time stands still in an idle shard, so a late copy's age would be below the call's duration. The cluster's time was tried: during a step of the
clocks that the log has not accepted, it overstates the age, and the SDKs would lift a later freeze.

**Cost.** None.

**Tests.** `ledger.TestEachCopyOfAnUnfreezeGetsTheFreezeID`, `sim.TestStepOfTheClocksDoesNotAgeAFreeze`.
