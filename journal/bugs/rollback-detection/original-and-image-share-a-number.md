# An original that restarts beside few operators can hide its image

**Found by** a model that checked clients' records on real processes. Both cases lost about 85 answered payments, and their controls passed.

| Case | Cause |
| --- | --- |
| A restart that only one operator hears takes the image's number, and that operator leads another's rebuild. | `inheritIncarnations` kept the first of two equal numbers. |
| The original restarts twice beside a move's replaced node and one other operator. | `acceptEcho` counts the replaced voter, so the second start takes a number above the image's. |

**Fix of the first.** A replica that inherits two tokens for one number stores one that supersedes both. The finder's script then held in two runs, beside a failing one without the fix.
A new voter can now become a second witness against a healthy disk, which [can stop three operators](one-witness-voids-a-vote.md).

**Fix of the second.** A start takes a higher number only if the previous one has caught up with a leader (`markAnnounced`).
Asking the peers before raising the number would add a round trip to every start, and filtering the echoes by membership fails if neither peer knows of the move.

The write's new time shifted every simulation, and these tests then failed:

| Test | Finding |
| --- | --- |
| `sim.TestLeaderWithStalledBulkConnectionsIsReplaced` | [A bug](../elections/stalled-bulk-leader-is-deposed-late.md) that its one seed had missed. |
| 2 of 600 seeds of `replica.TestRandomFaultsKeepCommittedEntries` | [Another bug](rebooted-voter-misses-a-promotion.md). |
| `sim.TestReplicaFromBeforeARecoveryHaltsAndListsItsPayments` | The fixture deleted the history segments of the operator that should keep its data, which failed 11 of 30 seeds. With the segments, all 30 pass. |
| `sim.TestEachStepOfABlockTakesOneMessage` | It assumed that the leader signs in each round, but in 8 of 12 seeds a round has three other signers: in the traced one, the leader's nonces had run out. It now requires exactly one message for each step and follower, requests included. |

**Two more cases.** A model that tested that fix on real processes lost payments in two further ways:

| Case | Fix |
| --- | --- |
| The original catches up beside only the leader and a replaced voter, whose echo still counted. | `markAnnounced` counts only the voters of the membership at the catch-up. |
| A rebuilt replica counts an image's report toward its majority, and so misses the original's number. | The report of an unproven replica that still awaits reports has `flagMayBeImage`, and does not count there. |

**The invariant.** A disk leaves an incarnation only after voters that must include a reporter of any image have echoed it, or while it stores that it is superseded.
The same model broke it once more, and lost about 85 payments. A check of every place that raises a number found two further cases, which only the package's simulation has shown.

| Place | Case | Fix |
| --- | --- | --- |
| An unproven disk that has kept its incarnation | A rebooted original restarted beside a voter that had missed the image and a restored copy. Any two echoes raised its number, and a permitted `vouch` then let it vote. | `adoptReportedTerm` raises it, after the three reports of rule 1. |
| A start after `markAnnounced` | One of the two echoes was a restored copy's. | It does not count. |
| The same | One was from a move's old voter, whose successor had already inherited the incarnations and asked for its promotion. | A learner at the leader (`flagHasLearner`) or a joint configuration requires three echoes. Excluding only a joint configuration's old voter missed the time before it. |
| `markSuperseded` | One echo raises the number. | None: the same write stores `isSuperseded`, and the disk needs three reports until it has caught up. |

**Cost.** An image that is taken between a start and its catch-up shares that start's incarnation. An unproven image raises it after three reports, but one for which its operator vouches does not.
If a catch-up had too few echoes, that holds until the next start's catch-up.

**Tests.** `replica.TestNewVoterInheritsAnImageWithItsOriginalsNumber`, `TestOriginalKeepsItsNumberUntilItHasCaughtUp`,
`TestOriginalKeepsItsNumberAfterCatchingUpBesideAReplacedVoter`, `TestNewVoterCountsNoReportOfAPossibleImage`, and those in `incarnation_overtaking_test.go`.
