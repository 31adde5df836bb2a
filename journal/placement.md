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

## Rules of a move

A new node's siblings hand it replicas until their loads are about even, at most eight at a time from
each. The old replica votes until the new one has caught up, has a correct clock, and reaches the old node and every voter
that the old node hears, so no quorum gets weaker. A drain waits for the same.

- A shard's load is its request rate, and at least one request a second for each 64 wallets. The nodes of a very busy shard hold fewer others, because one of them must lead it.
- A move copies the shard, so an imbalance must first last for up to 5 minutes, depending on the length of the shard's log and on whether it has traffic.

With two other operators down, a move replays the shard's whole log from its leader, so a drain transfers the leadership to a voter that has it.
If no such voter can lead, as after archiving, the drain waits until a fourth operator returns. A move that only balances load waits whenever the leader lacks part of the log.

If `archive_dir` is not set, fails, or hangs for 30 s, a leaving replica's log goes to `data_dir/archive`, provided that 5% of that file system stays free.
Otherwise the replica's data stays, a drain waits, and the task `leaving_replicas` fails until one directory has room for the rest of its log.
A replica that was down during its move first copies the entries that it missed. If all voters have archived them, it logs their range, which the other operators' archives have.

Run only one process for each `node_number`. Each peer keeps the process that connected first and refuses the other,
which stays unready. After 3 s, `cuvane status` and `cuvane_duplicate_nodes` report it. A node also locks its `data_dir`
and its `anchor_file`, so a second process with either one does not start.

A node whose round trip to a quorum exceeds 150 ms gets shards for balance only from one that is slow or leads over 1,000 requests a second, because a transfer delays payments.
