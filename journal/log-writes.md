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
