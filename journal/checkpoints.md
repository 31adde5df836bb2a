# Checkpoints, archives and offline recovery

## Problem

A replica that replays its log verifies everything itself, but its rebuild time grows with history, and no log can ever leave the disk. Raft's answer is a snapshot from the leader. Here that would let one operator hand a follower a forged policy, and the follower would then sign under it.

## Options

Only the last was built, so the others have no measurements.

| Option | Why not |
| --- | --- |
| Always replay | Needs the whole log on a live disk for ever. It is kept for logs under 4,096 entries. |
| Raft's snapshot | State on one peer's word. |
| A Merkle tree over the state, signed regularly | Every payment pays for tree updates, for an event that is rare. |
| Hash a snapshot at fixed intervals | Every node reads its whole state again and again, and the state never shrinks. |
| Hash a snapshot on request | Chosen. The leader appends a command, each replica hashes its own snapshot at that index and signs, and the newcomer streams from one of them. Payments pay nothing. |

The price is that three operators read the shard's whole state for each rebuild, and that the stored bytes must be identical on all replicas, whenever each flushed. A checkpoint also needs a shard that can commit.

## Measurements

Five processes on one shared 32-core machine, load average about 60, 200,000 payments in one of four shards.

| What | Result |
| --- | --- |
| Empty node until ready, three runs, under light load | 2.2, 1.9 and 2.0 s, for 37 MB of state |
| Offline replay of the same log, with the agents' signatures | 4.3 s, for 69 MB of archive |

So at this size a checkpoint only halves the time. Its real gain is that the log need not exist. Larger histories were not measured here.

## Archiving

- **By age, not by length.** Shards share segment files, so a segment is freed only when every shard has left it. With "keep the last N entries", one idle shard would pin every segment. The node samples each shard's applied index eight times per retention period and archives up to the oldest sample. The samples are in memory, so a node that restarts more often than `log_retention` never archives.
- **Only what all five have applied.** Otherwise a short outage would force a checkpoint.
- **The first plan would have crashed leaders.** The store could move a log's base, but a running replica cached the old one, and a read below the new base is a fatal storage error. Reading the code showed it before any run did. Treating that error as "compacted" was rejected: the base could move between a bounds check and the read of a term. The replica now raises its base on its event loop first, and the files move afterwards.
- A new replica with a short but archived log first tries to replay it. It then set its empty disk aside and raised an alarm. It now does so only if it holds an entry.

## Three lost voters

- **The freeze is in the recovery write.** The first idea was that a new leader proposes the freeze when it sees a recovery index. That needs a gate on every path that seals, and a record of whether the freeze has happened. As the only voter's next entry it precedes all later ones by construction, and costs no code on the payment path.
- **Archiving and recovery conflict.** With at most two survivors there is no checkpoint, and an archived log cannot be replayed. The way out is to copy a survivor's data directory, which holds no secret in the clear. That takes state on one operator's word, but so does the recovery itself.
- **Wrong guess: three holders suffice.** With a copy on two more nodes, the last two waited 90 s for a checkpoint that never came. Three voters commit with two disks, so the replica accepts proposals only from four voters on, and a checkpoint is a proposal. The procedure now asks for four.
