# Readiness

## Problem

The independent check saw `/readyz` fail at each change of leader, often on all nodes for 0.1 to 0.3 s, and on three
nodes throughout a partial partition in which payments were signed. Reading the code showed the opposite fault too:
"caught up" was set once after each start, so a replica that had since fallen a minute behind was ready from its first heartbeat.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Ignore the leader | A node that hears two peers but no leader stays ready for ever. |
| A grace period without a leader | It leaves the lagging replica ready. |
| A bound on the lag in entries | The right number depends on the load. |
| Time since the replica was last current | Chosen. One rule covers an election, a lost leader, a stalled disk and a backlog. |

A replica is current when it has applied what its leader's latest status reports, and its own log. Under load that may
never hold at one instant, so it also counts as having been current at the time of an earlier target, once it reaches that target.
The bound is 1 s: the longest of 2,000 simulated elections at a 70 ms round trip took 610 ms. A constant lag of 0.5 s or more
therefore fails at times. An isolated node fails after 0.4 s, by a separate count of responsive operators.

The peers' summary of a shard believes whoever reports the highest term. With that, one dishonest node could have
made all others unready, so only the replica's own leader is read.

## Partial partitions

The three nodes were right to fail: each was cut off from some shard's leader, and fell behind there for as long as the
partition lasted. So the fix is in the balancer, which now gives a shard to a peer that hears more of its voters, after the
usual three plans in a row. An overloaded node may still give shards to a peer that hears fewer. The cost is that one or two
nodes lead everything during such a partition. That was tested in the simulation only, without load.

The change exposed a fault of the simulated network. It let a node keep links to two clones of one ID, and the end of the
old link removed the peer from the table. The transport replaces the old link, and the simulation now does too.
