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
