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

## When `/readyz` fails

| It returns 503 when | After |
| --- | --- |
| The node is starting, rebuilding, starved or stopping, has a wrong clock, or has a halted or failed replica. | At once |
| A recovered shard waits for its fourth operator. | At once |
| It hears fewer than two other operators. | 0.4 s |
| Bans keep its operator from signing, or a shard lacks three signers because of bans, wrong clocks or halts. | 0.5 s |
| One of its shards has no leader or cannot commit, or its replica is behind the leader. | 1 s |

The delays of 0.4 s and 1 s grow to at most 1.1 s and 6 s while most nodes are slow. The 503's `detail` and `cuvane status` give the reason, and a starting node logs it every 10 s.
In a partial partition, leadership moves within about 2 s to the nodes that reach the most operators. A node that
cannot reach a shard's leader is not ready until then, and forwards calls through another node. A node that reaches
no quorum, not even through a peer, notices that after 0.4 s, and then answers waiting and new calls with 503 at once.
