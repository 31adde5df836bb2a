# An upgrade of the peer protocol pauses signing

**Found by** the model that [measured upgrades](../../upgrade.md). **It is open.**

**Cause.** Nodes of different protocols do not connect. No quorum exists while the third operator restarts, and the first two must then catch up.

**Attempt.** If the first three restart together, none has to catch up. These are the longest calls of upgrades from 6bd499d, with 32 shards and 2 s between restarts, in two runs each.
The machine had a load average of 50 to 120, so the second row is mostly a lack of CPU.

| Payments a second | One at a time | The first three together |
| --- | --- | --- |
| 500 | 0.5 and 0.9 s | 0.7 and 1.0 s |
| 3,500 | 5.9 and 7.1 s | 4.5 and 25 s |

That is no gain, so the procedure stays. Only a node that speaks both protocols avoids the pause. It would have to keep the earlier release's voting rules, with their bugs, and was not built.

**Moves during the upgrade.** From 3908c69, a move at the third operator left a shard down until the fourth had upgraded. With two operators away, 6bd499d replays the log, or waits if that is archived.
On real processes, a drain after the first or the second upgrade, with and without archiving, gave longest waits of 0.5 to 1.3 s. By argument, moves at both the second and the
third operator still stall an upgrade from 6bd499d. This release's checkpoints [include the missing entries](../moves-and-rebuilds/three-voters-cannot-catch-up.md).

**Test.** `sim.TestUpgradeOfThePeerProtocolDelaysNoPaymentBeyondTheLimit` is expected to fail. It has a restart of 1.5 s and a round trip of 70 ms. Its payment is answered 1.03 s after the third operator starts, so the rest of its wait has no quorum.
`sim.TestThreeUpgradedOperatorsSignAfterMovesDuringTheUpgrade` has the two moves, and is expected to fail if the first operator lacks over 1 MiB.

**Later.** `TestThreeUpgradedOperatorsSignAfterMovesDuringTheUpgrade` is now an ordinary test. The [known issues](../../../docs/known-issues.md) list what is open.
