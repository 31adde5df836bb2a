# A replacement dropped the pool of correlations

## Problem

Replacing an operator [under load](../../epochs-under-load.md) shed calls. With a newcomer that started 15 s late, about 40% of all Base calls were
shed until it connected.

| Cause | Evidence | Change |
| --- | --- | --- |
| Old and new shares both have four holders, and the tie went to the new ones. Their first round drops the inherited pool, which four operators cannot refill. | The pool was exhausted for 14 to 18 s in seven runs; now in none of six. | A Base wallet keeps its old shares until new ones have better holders. |
| Each shard validates the successor several times, with a trial key exchange for each operator. | 0.2 s of a node's CPU in one profile | Three doublings, which accept the same keys. Its gain was not measured alone. |
| The newcomer replays the log. | It takes 2 of the 8 shared cores for about 8 s. | None |
| The resharing continues while calls are shed. | About a sixth of a node's CPU. Each leader starts a batch every 500 ms, however busy it is. | None |

## Measurements

All nodes and two generators shared eight cores of a loaded machine, and used seven of them without an epoch. There were 40,000 wallets.
The load lasted for 30 s after the epoch's start, and the retirement took 31 to 49 s. Builds alternated. Cells give each run's shed calls.

| Load | Epoch | 19144f6a | With both changes | Longest wait, before and after |
| --- | --- | --- | --- | --- |
| 3,300 a second on Base, 100 on Solana | Newcomer after 15 s | 18,564; 15,594; 16,047 | 0; 0; 0 | 1.8 and 0.7 s |
| 3,300 on each chain | The same, on other cores | 74,190; 26,106 | 10,128; 44 | 2.6 and 1.8 s |
| | Newcomer after 15 s | 39,968; 43,466; 77,104 | 502; 48,527; 29,822 | 2.0 and 4.3 s |
| | Newcomer at once | 7,695; 38,972; 12,041 | 9,040; 58,362; 24,583 | 2.5 and 3.5 s |
| | Refresh | 313; 0; 0 | 2,826; 0; 318 | 1.8 and 2.1 s |

**With both chains on these cores, the target is still missed,** and the last two rows are worse after the changes. The cause of that is unknown.
Noise is likely: the tie does not arise in a refresh with five holders, and unpaired runs of the fourth row shed 665 before and 88 after.

## Not built

| Option | Reason |
| --- | --- |
| Keep the inherited pool beside the new epoch's correlations | Alice's window and Bob's counts assume one queue. So a payment of a wallet that has better new shares, such as one created after the switch, still drops its signers' pool. |
| Throttle further by CPU delay | Its mean was 5 to 11 ms around the shedding, and 2 to 11 ms afterwards. |
| Throttle a leader that sheds | The other leaders would use its part of the rate. |

## Waits with fewer than three operators

Two runs of the [independent check](../../check-of-chunks-and-epochs.md) waited 16.8 and 4.6 s. A reproduction wiped one node, stopped two others during its
rebuild, and restarted one of them 12.8 s later. A learner cannot be promoted without a quorum, so nothing is signed until that restart.
With an epoch, the longest wait was 17.3 s, and the backlog ended 5.1 s after the restart. Without one it ended after 3.8 s. Each is one run.

## A million wallets

They took 21 GB on five nodes before the refresh, which was stopped at 23 GB. In 109 s it had finished 3,446 of 16,077 batches, at a constant rate,
beside 100 payments a second with none shed. That extrapolates to 8.5 minutes. A first attempt failed with `overloaded` during the creation of the
wallets, by 128 concurrent calls on starved cores; the second used 16.
