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

## Rules of the change quota

A change counts with its body, each policy that it stores, and 1 KiB for each request, policy and new wallet. A body above 16 KiB counts
even if it has no effect. Each key may use 8 MiB a day even after its business has reached the limit, up to 1 GiB in all.

| Change | Its own limit |
| --- | --- |
| A freeze, `agent revoke`, a closure | None |
| An edit that removes agents, admins or approvers, adds none and lifts no freeze | None up to 16 KiB. Larger ones have 64 MiB a day for each key. |
| An edit that lifts a freeze | Another 64 MiB a day for each key |

Beyond the limit, `agent revoke` stores only the key, not the resulting policy. Histories and events still show that policy.
Removals that lift no freeze may also wait for a quorum beyond the limits on pending changes, up to twice those limits.
