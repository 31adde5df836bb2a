# Damage in the log's tail, and four smaller gaps

## Problem

Only the saved catalog said whose a damaged record was. Three killed nodes with one bad record each, in different shards, set all their replicas aside.
Without outlines, `e2e.TestThreeCrashedNodesWithDamagedTailsLoseNothing` times out waiting for them.

| Option | Result |
| --- | --- |
| Chain each log's records | Not built. A log without a record after the gap cannot show that it had none in it. |
| Keep the logs, and trust them as a restored backup | Not built. Three such nodes still need a recovery of every shard. |
| Sync a second copy, or the catalog, with each group | A second sync on every payment's path. [A later fix](bugs/storage/damaged-tail-after-a-power-loss.md) pays that. |
| **An unsynced outline of each record** | One buffered write for each group. The replay applies the outline, so votes, membership and the last index stay exact, and the existing repair takes the entries. |

An outline is as durable as the anchor: complete within one boot. After a reboot, damage that reaches the last known record may hide further ones, so that still costs the whole store.

`BenchmarkNode`, 500,000 payments, three alternating pairs at a load average above 100: 12.5, 10.7 and 12.7 µs of CPU without outlines, and 11.8, 11.8 and 13.2 with them. That is within the noise. Latency was not measured.

On five processes under load, six rounds killed three nodes and zeroed an unsaved record of a different shard at each. All 22,278 payments were answered, no retry changed, and the slowest call took 2.0 s.

## Committed entries after a damaged one

A log cannot continue over a hole, because later verdicts depend on the missing entry. The old expected failure asked that of a single survivor. Correcting one bit from the checksum would have passed it, and helped with no other damage.

But another survivor usually has that entry. So `inspect` remembers the end that it truncates, and archives its intact start. A later run takes the state past the hole from the archives, and restores the end. The archives must reach the entry after the hole, whose term ties them to this log.

## Membership changes among the dropped entries

A follower that catches up stores entries and their commit index in one record, and a changed membership only afterwards. One was killed in between, and that record was damaged. The repair dropped the committed entries, a checkpoint replaced only the state, and the replica kept the old voters while `cuvane status` said healthy.

| Option | Result |
| --- | --- |
| Set the replica aside whenever the state has not applied the dropped entries | Not built. After a kill that is the usual case, so outlines would save few voters. |
| Take the membership from the checkpoint | Not built. The replica votes before it has one, and a replay has none. |
| **Keep the index of the last membership entry in the catalog** | Outlines have each entry's type. The replica is set aside only if its metadata is behind that index. `inspect` marks such a log incomplete. |

A catalog of an earlier release lacks that index, so its last entry counts as a change. The simulator's disk does not have this rule.

## Scrubbing across restarts

A cursor needs one order over tables, runs, segments and archives. A list of finished names needs none, and can be appended to without a sync. A node must still stay up for its largest file: 4 s for a segment.

## Many shards

| `cuvane dev --create-only`, 1,024 shards, at load averages of 50 to 150 | Seconds |
| --- | --- |
| One shard at a time, each with a save of the catalog | 29 (one run) |
| **All at once, with one save** | 9.5, 13.1, 14.7 |
| Also cloning an empty database from memory, alternating with the previous row | 9.0, 10.6, 8.0 |

About 60% of the remaining CPU time is ext4's search for free inodes, probably because Pebble creates and deletes a marker for each format version. The clone avoids those. It gained little and failed the test of a damaged manifest, which was not traced, so it was dropped.

Pebble kept an empty write-ahead log open for each state, although that log is disabled. At 4,096 shards, those and the manifests would have taken the whole reserve of 8,192 descriptors. That file is now in memory.
A cluster of the last release with 4,096 shards then upgraded under the documented limit of 16,384. It was ready in 61 s, with about 1,400 descriptors and a peak of 3.2 GiB for a node.

## An unreadable sector in the tail

`EIO` in the unsaved tail refused every start. The replay now reads that tail again by blocks, and takes an unreadable one as zeros, which the outlines cover.

## A power loss while Pebble replaces its manifest

`TestPowerLossAtAnyWrite` failed once in CI, with a marker that named a missing manifest. Pebble v2.1.7 creates the manifest, creates its marker and removes the previous marker before one sync of the directory.
A journaling file system keeps that order, but POSIX does not promise it, and the test's file system keeps a random subset. The state would have been repaired from peers, but a power loss can hit all five.

| Option | Result |
| --- | --- |
| Make the test keep the order of a directory's entries | Not built. It weakens the test for our own files too. |
| Fall back to the previous manifest | Not built. A deleted manifest would then open an old state. |
| **Sync the directory before a marker is created or removed** | Two more syncs for each shard and start. A test that crashes 16 times at each write failed at once without them. |

## What `recover inspect` keeps

`inspect` computes a damaged state again from the archives and the log. If it cannot, the log is incomplete,
and a shard whose ledger needs the damaged part is quarantined.

| Damage | Result |
| --- | --- |
| Entries that the stored state has applied | The log starts after them, so the other nodes need a copy. `audit replay` needs that start from an archive or another node. |
| A later entry | If it is committed, and the archives reach from index 1 past it, the log starts after it. Otherwise the log ends before it, is incomplete, and is copied to `data_dir/archive`. Before `approve`, add the other survivors' archives there and run `inspect` again. Without them, a crash can cost about 30 s of payments, which `lost_since` covers. |
| The last applied entry, near a change of leader | The log starts after it, and is incomplete. |
| After a reboot, the newest segment's end or the last 10 s before a power loss | As above, and all logs of the node are incomplete, because the lost record's shard is unknown. |
| The stored state is past the log's commit index, and its last entry's time differs from that in the log | The same, because a zeroed end may have replaced them. An earlier release's data from while the clocks were behind log time, or of an idle shard whose entries are archived, can look like this. |

An incomplete log is no voter. A shard can continue from it; otherwise `apply` quarantines it. It outranks a log that ends before its committed entries, by index or by time.
