# Damage costs only what it touches

## Problem

After 225,000 payments, one bit was flipped in the largest state file of two operators. `cuvane status` said healthy. A third operator then got an
empty disk. Its rebuild made the other four read their whole state. The two met their bad block, exited, and set all 32 shards aside at their next
start. That is three lost voters: 12 and 16 shards were still down 45 s later, and only an offline recovery, which freezes businesses, brought them back.

Three things combined. Nothing read old data. Any failed read failed the whole store. And the answer to damage in a state, which can be computed
again, was to discard the log and the vote, which cannot.

## Where the boundary is: one database for each shard

The states shared one Pebble database. The first three options were judged from the source of Pebble v2.1.7, and not built.

| Option | Why not |
| --- | --- |
| Keep it, and delete the damaged shard's range | The bad block stays. Each compaction of its table fails, so level 0 grows for all shards. |
| `Excise` that range | For a local file it seeks to both ends of the range, and so reads the bad block if that is at an end. A blob file stays while any shard refers to it. |
| Copy the intact shards to a new database after each damage | It rewrites all state for one bit. And a table's index, a blob file's footer and the manifest still belong to many shards, so three operators' flips would often meet in one. |
| **One database for each shard** | Every file has one owner. Removing or setting aside a state is a rename, so range deletions, the search for orphans and Pebble's checkpoints went. |

`BenchmarkNode`, 5 million payments at 100,000/s over 64 skewed shards, three alternating pairs on a shared machine at a load average of about 50:

| For each payment | Shared | For each shard |
| --- | --- | --- |
| CPU, µs | 11.2, 11.2, 11.9 | 12.0, 12.4, 12.0 |
| Bytes written | 1,204, 1,270, 1,301 | 1,193, 1,227, 1,189 |
| Bytes stored | 754 | 745 |
| Peak memory of the run, MiB | 380, 370, 375 | 552, 550, 545 |
| Open, s | 0.68, 0.54, 0.54 | 0.25, 0.25, 0.26 |

So it costs about 0.7 µs and 175 MiB. A longer history was not measured: the memtables are 32 times smaller, so a busy shard compacts earlier and has
more files. The databases share their caches, and their compactions one pacer. Pebble would hold five descriptors for each database, and sync
twice for each format version at a creation; the file system wrapper leaves one descriptor and syncs each file once.

With 1,024 shards, in one run each at a load average of 80, `cuvane dev` took 36 s instead of 2 to create a cluster, and an idle node 900 MiB instead of 290.
With 32 shards it took 1 s both times, and 118 MiB instead of 93.

The upgrade copies each shard out of the shared database. Hard links to its tables would have been free, and would have kept the shared blocks.

## What a damaged replica does

| Option | Result |
| --- | --- |
| Set only that replica aside | Two operators with damage in one shard and an empty third still lose three voters. The largest file is the busiest shard's at every operator, so that is the likely case. |
| Keep the log, discard the state, and fetch a checkpoint | The same case leaves two signers. And a scrubber would turn three harmless bad blocks into a stopped shard. |
| Accept a checkpoint from two operators | Two may be dishonest, and the hash chain covers entries and verdicts, not the state's bytes. |
| **Keep running, and build the replacement beside it** | Reads are checksummed, so a damaged state gives right answers or errors. |

The replacement is a checkpoint that three operators signed, or a replay of the replica's own archives and log, in turns. The replay needs no peer, so
even five damaged states of one shard heal. It is compared with the replica's own head, and replaces only the state.

A failed read leaves the ledger's memory half changed, so the replica restarts from its disk as after a crash. If the ledger needs the bad block again, a
standby runs Raft without it. That keeps the quorum which commits the checkpoint command and promotes an empty replica.

A committed log entry is dropped with all earlier ones. The log then ends at the same index and term, so the vote stays valid. The catalog now has the last
entry's term for that, is written twice, and is saved within 10 s, because only a record that it covers can be attributed to a shard.

## What failed on the way

- The first replay trusted its storage to start at index 1. Of 600 simulated seeds, two gave a replica from a checkpoint archives without their start. One
  was traced: it computed a wrong state, and fork protection halted it. The replay now checks each index.
- Pebble has three endless loops on a bad block, found by reading: the collector of table statistics, the rewrite of a blob file, and the write stall of
  level 0. The first and last are off, and the second is off in a damaged state.
- Pebble takes an invalid manifest record for the end, and then deletes the newer files. So a read-only open checks the pinned index first.
- Its file of options has no checksum, and a parse error refuses the open. The file is no longer kept.
- A segment that was deleted under a running node kept receiving appends, and its later removal failed the store. A repair now starts a new segment.
- The flush at the end of a burst first looked at one shard, whose commits are seconds apart, and so had to wait 14 s. `peak.json` then counted its wallets
  as payments: 1,035 bytes each instead of 705. It looks at the whole node again.
- `EIO` used to stop the node. With a scrubber, one bad sector would have been a crash loop, so it now counts as damage.
- `golang.org/x/time/rate` would have been a new module in the process that holds key shares. The pacing is ten lines.

## Checks

- The original case, with both flips in the same shard: all 32 shards sign, and no node exits.
- `sim.TestRandomDamage` passed 2,500 seeds.
- On real processes under load, 160 rounds each flipped, zeroed, truncated or deleted one to three random files of a running, stopped or killed node. No payment
  failed, no retry changed, and every node became clean by itself. That driver was not kept.

## What real processes showed

Five processes under load had each kind of file flipped, truncated, deleted and zeroed, at one to five operators. No retry changed its answer. These failed:

| Finding | Options | Choice |
| --- | --- | --- |
| With 13% of the disk free, one flipped bit gave 28 starts in 25 s: the replacement did not fit, and `ENOSPC` fails the store. | A failure latch for each staged state leaves a disk that is full for the log too. A check at the start alone knows no size for a deleted state. | Check at the start and at each batch. The same run then had no exit, and healed 9 s after space was added. |
| A zeroed log block at each of five operators was repaired, and each repair dropped all earlier entries. Later damage of the states kept the shard down. | The set-aside copy has the entries, but no reader takes it and operators delete it. Archiving beside the running replica does not cover the restart after a failed read. | Archive the intact ranges while the replica is stopped. That pause grows with the log, and was not measured on a long one. |
| Three operators lost one `.index` file after a crash. Their entries were intact, yet they dropped them, and the shard stayed down. | A forward scan past a damaged record could revive an entry that this record replaced. | Scan the segments backwards, and stop at a damaged one. |
| An upgrade without space left the disk full, so the earlier release did not start either. With a damaged manifest it copied an old state and deleted the original. | | Check the space first, remove a partial copy, and compare the pinned index before copying. |

One run of each build, with 25,000 payments on a loaded machine, for one node:

| | Shared, 32 shards | For each, 32 | Shared, 400 | For each, 400 |
| --- | --- | --- | --- | --- |
| Resident MiB under load | 360 | 353 | 740 | 1,011 |
| Descriptors after a restart | 40 | 260 | 42 | 1,826 |
| Stored MiB | 17 | 18 | 26 | 36 |
| Start until ready, s | 0.6 to 0.9 | 0.5 to 1.0 | 0.4 to 1.1 | 1.6 to 2.0 |

## Two smaller losses

- Only the record of a replica's creation named its shard until the catalog was saved, in the background. The creation now waits for that save.
- A node that started with incomplete logs copied its store and ran the rest, so restoring that copy rolled the other shards back. It now refuses to start, and
  the copy of a shard that is set aside holds only that shard.

## Limits

- Three operators without a usable state of one shard, none with complete archives, wait until someone copies archives to one of them.
- After a reboot, damage at the log's end still costs all replicas of that node (damaged-tail.md).
- A replica that restarts with an unreadable state knows no head of its own. It compares only the checkpoint's term with its log, and otherwise relies on
  the three signatures, as an empty replica does.
- A pass reads through the page cache.
- Deleting a running state's directory stops the node once. Its next start repairs that state.

## What a node does

| Damage | What the node does | What you do |
| --- | --- | --- |
| A shard's state | Keeps its log and its vote, and signs unless it needs the damaged part. It builds a new state from a checkpoint that three operators signed, or from its own archives and log. It waits while that would fill the disk. | Free space if the log asks for it. If it has neither source, start the other operators, or copy the shard's missing archives from any node into `archive_dir`. Otherwise recover. |
| A committed log entry | Keeps its vote, and drops that entry. The replica pauses while it moves the earlier ones to `archive_dir`, or else to `data_dir/archive` if that has room. A state that had not applied the entry counts as damaged. | Copy another node's archive of that entry: audits and the repair of a state need it. |
| A log's `.index` file | Computes it again from the log. | Nothing. |
| An uncommitted log entry, or an unapplied one while a change of voters is unapplied | Quarantines the replica and rebuilds it. A checkpoint that would fill the disk is tried again each minute. | Free space if the log asks for it. |
| Both catalogs; a deleted newest log file; after a reboot, that file's end or the last 10 s before a power loss | Quarantines all replicas and rebuilds them, because the lost record's shard is unknown. | If three operators have this at once, recover. |
