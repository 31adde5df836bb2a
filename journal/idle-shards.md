# Idle shards

## Problem

The shard count is fixed at creation, so users should choose a large one. But each replica ran every 20 ms, and each leader sent
heartbeats every 40 ms: 256 idle shards took 2.4 cores over five nodes, and 1,024 took 7.5. One shard took 0.35.

## Options

- **A quiescent state in the replica,** which stops its timers, as in CockroachDB. Every component with a timer (fork checks, the watchdog,
  history, checkpoints, receipts) would need its own notion of it.
- **Joining all heartbeats in one message.** That saves the messages, but each shard still runs 50 times a second.
- **Fewer ticks.** A sleeping shard gets one tick in 25, and is otherwise unchanged. Timeouts count ticks precisely so that a paused
  process is safe, so sleep needs no new safety argument. This was chosen.

Only the followers' election timers need care, since a follower may be awake beside a sleeping leader.

- A handshake in which all replicas fall asleep together races with each wake-up. Instead the leader's status says that the shard is
  idle, and a follower then counts the heartbeats of the leader's *node*. The status precedes the silence on one connection.
- The statuses, every 100 ms, could have been those heartbeats. At an equal tolerance for delays, a failover would start 30 ms later on
  average, and up to 60 ms. So nodes with an idle replica send an empty message every 40 ms.
- A leader stops reporting that it is idle when an input is queued, not when it has run. Otherwise a stuck event loop would keep its leadership.
- A node that is down does not keep the others awake.

## Gains

Five nodes with 256 shards on six cores, 35 to 45 s after the start, beside other load on the machine. Single runs.

| Step | Cores |
| --- | ---: |
| Before | 2.40 |
| Sleep (15 s after the start, with the first flushes) | 1.16 |
| The view of the shards is reused while no report changes, and readiness is updated every 100 ms | 0.83 |
| Placement is reviewed every 100 ms, and the flush checks share one wake-up | 0.78 |
| No periodic compaction scheduler: Pebble woke ten times a second for each database | 0.55 |

The rest is the nodes' own ticks, the probe for stalls every 4 ms, and the statuses.

## On a quiet machine

Each cluster had six cores of an AMD EPYC, or eight for the failovers of 1,024 shards. 70 s after the start, 256 shards took 0.42 and 0.51 cores in two runs,
and 1,024 took 0.88. Probing for stalls every 20 ms gave 0.40 beside the 0.51, but would miss short stalls, so it stays.

Each failover is a single run. The figure is the longest of 6 to 19 payments that were sent to the node's shards just after its fault, in ms.

| Shards | Round trip, ms | State | First payment, p50 | Kill | Pause | Partition |
| ---: | ---: | --- | ---: | ---: | ---: | ---: |
| 256 | 0 | Sleeping | 6.3 | 183 | 423 | 442 |
| 256 | 0 | Active | 7.2 | 184 | 424 | 425 |
| 256 | 0 | c8d825a9 | 7.3 | 119 | 421 | 482 |
| 256 | 30 | Sleeping | 51 | 351 | 462 | 486 |
| 256 | 30 | Active | 52 | 349 | 499 | 483 |
| 256 | 30 | c8d825a9 | 102 | 298 | 546 | 509 |
| 1,024 | 30 | Sleeping | 54 | 552 | 542 | 485 |
| 1,024 | 30 | Active | 55 | 474 | 507 | 555 |

In the rows "Active", only the 30 shards with payments were awake.

Sleep saves nothing while each shard gets a call every 3 s. `peak.json` passed with 256 shards on 12 cores, with a p99 of 69 ms, against 12 ms in a third of
the time with 32. With 1,024 shards on 10 cores it saturated them: 11,105 changes of leader, and waits of 2.4 s. Each run of the archiver wakes every shard,
so a `log_retention` under 24 s prevents sleep.

## A wrong guess

One seed of `sim.TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit` failed. In that scenario the first payment wakes the shard just as the
leader's link turns bad. The share of seeds with a wait above 1.65 s, which is 3.3 to 3.9% without sleep:

| Variant | Seeds | Above 1.65 s | Above 2 s |
| --- | ---: | ---: | ---: |
| No sleep | 2,400 | 3.7% | 3 |
| Sleep, and a silent voter wakes the shard | 900 | p99 1,947 ms against 1,802 | at least 3 |
| Skipped ticks end a replica's time as a poor candidate (the wrong guess) | 450 | 9.1% | at least 3 |
| The nodes' heartbeats count for 300 ms after a sleep | 600 | 4.7% | 2 |
| The first check of the quorum waits a round trip more | 600 | 4.3% | 2 |

An active leader has heartbeats in flight, so a slower link shows as two short gaps. A woken one had a single gap of a whole round trip, took
a signer for failed, and closed a round that would have finished. The remaining late seeds are those of direct rounds, and occur without sleep too.
