# An original that restarts beside few operators can hide its image

**Found by** a model that checked clients' records on real processes. Both cases lost about 85 answered payments, and their controls passed.

| Case | Cause |
| --- | --- |
| A restart that only one operator hears takes the image's number, and that operator leads another's rebuild. | `inheritIncarnations` kept the first of two equal numbers. |
| The original restarts twice beside a move's replaced node and one other operator. | `acceptEcho` counts the replaced voter, so the second start takes a number above the image's. |

**Fix of the first.** A replica that inherits two tokens for one number stores one that supersedes both. The finder's script then held in two runs, beside a failing one without the fix.
A new voter can now become a second witness against a healthy disk, which [can stop three operators](bug-one-witness-voids-a-vote.md).

**Attempt on the second, which is open.** Moving the write of `isAnnounced` from `acceptEcho` to the end of `updateCaughtUp` makes a start take a higher number only if the previous one had a current leader.
The finder's script then held in two runs. But the write's new time shifts every simulation, and these tests then failed:

| Test | Finding |
| --- | --- |
| `sim.TestLeaderWithStalledBulkConnectionsIsReplaced` | [A bug](bug-stalled-bulk-leader-is-deposed-late.md) that its one seed had missed. |
| `sim.TestReplicaFromBeforeARecoveryHaltsAndListsItsPayments` | 11 of 30 other seeds fail without the change too. The list lacks a payment in a history segment, with a warning. By reading, the fixture wipes the segments of the operator that should keep its data. |
| `sim.TestEachStepOfABlockTakesOneMessage` | One more message. Not traced. |
| 2 of 600 seeds of `replica.TestRandomFaultsKeepCommittedEntries` | [A stop](bug-rebooted-voter-misses-a-promotion.md) that 1 of 4,000 shows without the change. |

The change can land once those are resolved. Asking the peers before raising the number would add a round trip to every start, and filtering the echoes by membership fails if neither peer knows of the move.

**Tests.** `replica.TestNewVoterInheritsAnImageWithItsOriginalsNumber`. `TestOriginalKeepsItsNumberUntilItHasCaughtUp` expects the second failure.
