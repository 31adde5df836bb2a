# A superseded node advised a `vouch` that could not help

**Found by** a model that tested the operator's tools.

**How it showed.** An original rebooted after its image had run, and reached two other operators. `/readyz` advised `operator vouch`. The replica still needed three operators' reports afterwards, and `/readyz` then said only that it knew no leader.

**Cause.** The replica's status did not say that [another disk had run under its ID](../rollback-detection/original-returns-after-its-image.md), so `describeUnreadyReplica` took it for a plain reboot.

**Fix.** The status says so, and `/readyz` names the other disk and asks for another operator, with or without a `vouch`.

**Test.** `sim.TestSupersededNodeDoesNotAdviseVouching`.
