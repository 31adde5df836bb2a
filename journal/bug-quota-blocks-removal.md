# The change quota blocked the removal of a key

**Found by** a model that tested time and quotas. The case of a sole admin was a documented limit.

**How it showed.** After 539 rotations by one admin's script, no admin could remove an agent or that script's key until midnight.

**Cause.** The policies that a rotation stores were charged to the business alone, so the script's key stayed within its reserve and used up
everyone's. And a removal counted like any other change.

**Fix.** From entry version 3, stored bytes are also charged to the key whose request stored them. A removal of up to 16 KiB needs no quota.
Larger removals, and unfreezes, each have 64 MiB a day for each key, which nothing else can use. Removals also have room of their own among
the pending changes. A copy of a request that has been charged is not checked again.

**Cost.** Removals are bounded by the keys that earlier changes added, not by bytes: removing 1,000 agents one by one stores their wallet's
policy 1,000 times.

**Tests.** `ledger.TestRotationsUseOnlyTheirSendersReserve`, `ledger.TestNoQuotaStopsARemovalOrAnUnfreeze` and
`ledger.TestPendingChangesLeaveRoomForARemoval`.
