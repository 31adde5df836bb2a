# A superseded node advises a `vouch` that cannot help (open)

**Found by** a model that tested the operator's tools.

**How it shows.** An original reboots after its image has run, and reaches two other operators. `/readyz` advises `operator vouch`. The replica still needs three operators' reports afterwards, and `/readyz` then says only that it knows no leader.

**Cause.** The replica's status does not say that [another disk has run under its ID](bug-original-returns-after-its-image.md), so `describeUnreadyReplica` takes it for a plain reboot. Only the node's log names the cause.

No fix was tried. The advice costs time and no data, because a superseded replica ignores the `vouch`.

**Test.** `sim.TestSupersededNodeDoesNotAdviseVouching` is an expected failure.
