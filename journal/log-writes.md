# One submission and one flush for both copies of the log

## Problem

A payment waits for three group commits in a row, and for half of the running one before each. A commit took two threads, each with a write and an `fdatasync`.
Near saturation a node wrote 1,530 bytes for a payment, of which 470 were zeros.

The method is that of [the block interval](block-interval.md). The disk has a volatile cache without FUA, and an ext4 without a journal.

## How to write two copies

`peak.json` without a block interval:

| Variant | Commit, ms | p50, ms | With segments zeroed beforehand |
| --- | ---: | ---: | --- |
| Two threads, two syncs | 0.70 | 8.1 | 0.66, 7.4 |
| Two writes in turn, one sync | 0.65 | 8.1 | |
| One `io_submit` with `RWF_DSYNC` | 0.57 | 7.4 | 0.55, 6.8 |
| **One `io_submit`, then one `fdatasync`** | 0.54 | 7.1 | 0.48, 6.1 |
| The same, but syncing a third file, whose inode is never written | 0.50 | 7.0 | 0.44, 6.0 |
| Bound: no flush | 0.30 | 5.8 | 0.25, 4.8 |

The last column is another run. A third run without zeroing had 6.8 ms for the chosen variant, so zeroing gains at most 0.7 ms and perhaps nothing.

One `fdatasync` covers the mirror only if both writes are direct, have completed, overwrite synced blocks in place, and went to the device that it flushes. So the
node uses it only on ext4, and only if `statx` confirms direct I/O, which takes Linux 6.1. It syncs the segment itself, so a wrong assumption would cost the second copy and never the first.
The third file was dropped for that reason. Other writes and other file systems with direct I/O use `RWF_DSYNC`, and everything else the two threads. No stored byte changes.

The tests cut the power of a real ext4 on a device with a write cache, and find both copies complete. They fail without the `fdatasync`, or without `RWF_DSYNC`.
XFS and ext4 with `data=journal` were not tested.

**A killed node's sockets close later.** The kernel destroys the context of asynchronous I/O first. In a test program on a busy host that took 62 to 80 ms, against 0.3 ms without one.
When one of five nodes was killed at 3,000/s, the p99.9 was 138 and 119 ms with the context, and 52 and 51 without. The slowest call took 412 and 357 ms, against 399 and 359.
On a busy host the p99.9 was 169, 510 and 141 ms, against 81, 108 and 84. A machine that fails closes no socket either way.

The alternative is a second thread for the mirror's write, and then one `fdatasync`. On `peak.json` its median was 6.2 ms, against 5.9 with `io_submit` and 6.7 with two syncs.
`io_submit` stays, because every payment gains from it. If failover after a process's crash matters more, that alternative keeps about two thirds of the gain.

## Where the bytes go

A node's writes for one payment, from `/proc/PID/io`:

| Load | Before | Never zeros | Now |
| --- | ---: | ---: | ---: |
| 45,000/s | 1,527 | 1,054 | |
| 43,000/s on five cores, in groups of 26 KB | 1,629 | | 1,054 |
| 32,000/s, in groups of 17 KB | 1,611 | | 1,444 |
| 12,000/s on two cores, in groups of 6 KB | 2,158 | | 2,167 |
| 3,000/s | 4,440 | | 6,400 to 7,000 |

Near saturation, the records take 2 × 360 bytes, partly filled blocks 180, and all other files 150. Metadata that a kernel thread writes is not counted. **Half of the earlier figure is out of reach with two copies.** Zeros are now written only while the mean group is under 16 KiB,
where they are cheaper than a sync of the metadata. Larger groups go into allocated blocks, and so do need a commit of the file system's journal.

At 3,000/s a group has under 1 KB, and takes a block of 4 KiB in each copy. There are now twice as many groups, so **a light load writes half as much again**: 21 MB/s a node instead of 14.

| Not built | Why |
| --- | --- |
| Recycling segments | They are freed only after `log_retention`, and backups share them by hard links. A repair also tells damage from the log's end by the zeros after it. |
| Recycling mirrors | It saves one copy's zeros, which large groups no longer have. Stale bytes include clients' data, which could imitate a record, so the checksum would need a secret and a new format. |
| Zeroing whole segments in the background | It doubles the bytes again, for at most the gain above. Zeros of 1 MiB instead of 256 KiB gave 6.6 against 6.8 ms, and would stall a disk of 125 MB/s for 16 ms. |
| Writes of 512 bytes | The device's sectors have 4 KiB, so it would write as much. |

## Other file systems

A review appended 40 to 140 groups on a loop device, copied its backing file after the last acknowledgement, and mounted the copy. That checks the metadata, and the device's count of flushes was at least one for each group.
Both copies were whole in 28 runs on default ext4, and in 3 each on XFS, ext3, and ext4 without a journal, with `data=writeback` and with `data=journal`.

With ext4's `fast_commit`, on Linux 7.3, the mirror lacked its last groups in 22 of 25 runs, and the segment in none. The two threads with `fdatasync` of the earlier release lost one copy's end in 15 of 25, and once the image did not mount.
So the kernel seems to skip one of two concurrent fast commits. Writes that extend their files run in turn, and lost nothing in the 39 of 40 runs whose image mounted.
