# A rebuild that outlasts the log

## Problem

A checkpoint is the state at one index, and its replica needs every later entry. On a disk below `min_free_percent`, archiving waits for only four operators, and a source
held its log only until 5 s after the hashing. If the transfer took longer than `log_retention`, the replica installed its checkpoint, found that the leader's log began later,
was quarantined, and fetched another that was just as late.

With 60 million index keys in one shard, 400 payments a second and a retention of 10 s, the empty node had installed two checkpoints after 70 s, had set 1,090 MB aside, and was not ready.
The default of 6 hours needs about 11 billion keys in a shard at 100 Mbit/s, which is a year of the largest shard at 3,000 payments a second.

## Options

| Option | Result |
| --- | --- |
| The voters hold the log while a learner makes progress | Not built. The case arises only on low disks, where holding is what they cannot afford: a limit on the space brings the loop back, and without one a slow or dishonest learner fills four disks. Every voter would need the lease, also after its restart. |
| The learner stores the log while it downloads | Not built. It needs no archives, but an outage of the learner beyond the retention breaks it, and a replica would run without a state. |
| **The learner reads the missing entries from the archives** | No peer keeps anything for it or remembers it, so a restart, an election or a dead learner changes nothing. |

The price is that the archives must stay readable for the duration of a rebuild. If they do not, the replica falls back to another checkpoint, as before: after 5 s if the sources
say that they lack the entries, and after 4 minutes if they are silent.

## Whose archives

- **The leader's alone** would loop again under a leader whose operator removes its archives early.
- **Any one peer's** would let a dishonest follower fork a new replica, which then halts. So far only a leader could do that.
- **The leader's, or else what two operators agree on** has neither fault. The fallback asks all followers, and so triples the traffic. With only two, one that answers slowly or with single entries would set the pace.

The entries enter Raft as an append of the leader, and end at the leader's base. Beyond it, the acknowledgement could count toward other entries that a deposed leader has at those indexes.
Nothing is read across an offline recovery, because a peer's archives may hold the log that it dropped.

A batch starts at 32 KiB, and doubles up to 2 MiB while answers are fast. A fixed 256 KiB would be 3.7 MB/s at a round trip of 70 ms, a quarter of ordinary replication,
and for 32 shards it would queue 32 s of a 2 Mbit/s link.

## Which replicas

A replica that was down for a month is faster with a checkpoint. So only a *new copy* prefers the archives: one whose log began empty or as a checkpoint, and that has not been a caught-up voter since.
That flag is in the metadata. Held in memory, it would cost a whole transfer at each restart of the learner.

The first random simulation with low disks then failed in 1 of 12 seeds, and in 2 of 12 on the earlier code: a lagging voter had returned to only two others, which cannot sign a checkpoint. That was a documented limit.
Any voter now reads the archives while fewer than three others are caught up. A leader used to resign at once in that case, so that two of them changed places every 200 ms. It now stays while it serves that voter.

## Copies

A checkpoint must extend the state that it replaces, so a new copy whose entries are all applied has only those entries to lose. They go to the archives, and the installation then replaces the disk in one step.
If that archive fails, or the replica has voted or has unapplied entries, it is quarantined as before. A mere "is not a voter" would have been wrong: a restored backup joins as a learner too.

## Result

The same run installed one checkpoint and was ready after 46 s, on a busy machine. The transfer took 44 s, and the 6,800 entries after it 0.8 s. With compressed archives it was ready after 35 s.

## What remains

- If both sources of a download restart, their snapshots are gone and that shard's transfer begins again. It finishes once they stay up for one transfer.
- A learner can keep a snapshot open by renewing it. That pins at most the files of the state at that time, for at most four snapshots, and no log.
- A link that is slower than the log grows can never catch up.

A wrong guess was that a move would loop with free disks too, because every operator is caught up during one. A downloading node reports index 0, which stops archiving there.
