# Placing replicas on an operator's nodes

## Problem

An operator must add and remove nodes alone, under load, and operators may have different numbers of nodes. No shard may drop below its five voters meanwhile.

## Options

Only the last was built, so the others have no measurements.

| Option | Why not |
| --- | --- |
| Shard number modulo node count, in the configuration | Every node must change at once, most replicas move, and skewed load is ignored. |
| A placement table in a cluster-wide log | A global coordinator, and other operators would vote on one operator's machines. |
| A placement service for each operator | One more replicated system to run, whose plan can disagree with the shards' memberships. |
| No stored plan | Chosen. A shard's membership already names the node. A node with too much load asks a sibling to take a replica, and a node joins any shard that names it. |

A move is the same joint change that replaces a wiped replica, so it needed no new protocol. Placement is a hint: a wrong decision costs a copy and never a vote.

## Rules that followed

- A move copies the shard, so an imbalance must last 20 µs for each entry of its log, up to 5 minutes. A new cluster spreads at once, and an old one ignores a burst.
- Siblings replace a missing node after 5 minutes, which is longer than a reboot.
- **A drain is a file.** An admin call would need its own authentication, and a configuration key a restart. Whoever can write beside the anchor file already controls the node, and the file survives a restart and a wiped data directory. The node polls it five times a second.
- A replica that leaves archives its log first, because its successor may have started from a checkpoint.

## Measurements

Ten processes on one shared 32-core machine at a load average of about 60, with 64 shards, 40,000 wallets and 3,000 payments/s. Latencies mostly show that load.

| What | Result |
| --- | --- |
| Replicas on each operator's two nodes, 25 s after the start | 35 or 36, and 28 or 29 |
| Drain of 35 replicas | 3.5 s |
| The 35 s run around it | 110,260 signed, none wrongly refused or unanswered, no failed attempt, longest wait 290 ms |
| SIGTERM to all nodes at once | over 2 s before; 0.3 s for five nodes once a node stopped waiting for a handover that no peer could accept |

The code first ran on real processes with eight shards, and needed no fix. That run moved two shards back to the node that they had left about a second before, as setup gave way to skewed traffic; with short logs a move costs almost nothing, so this was left.

At first `/readyz` failed while a node received a replica; see design-review.md. The benchmark counted 1.3 s of the run above as an outage by its readiness probes, although no request failed.
