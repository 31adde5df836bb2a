# `epoch approve --offline` refused an operator without a disk

A model that tested the operator's tools found it.

**How it showed.** Two operators were gone with their key files, and a third had lost its disk. A recovery needs a fourth operator, whose epoch needs three offline
approvals, and the third operator could not give one.

**Cause.** The command took a missing store for an error, although it accepted a store without shards.

**Fix.** It approves with a warning if there is neither data nor an anchor. An anchor without data still fails, because the volume may be unmounted.

**Cost.** That operator checks no wallet and no selected manifest, like one with an old backup. The operators with data do.

**Test.** `epoch.TestOfflineApprovalAcceptsALostDiskButNoUnmountedOne`.
