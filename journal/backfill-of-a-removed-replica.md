# A removed replica copies the entries that it missed

## Problem

A node that was killed during its drain left gaps in its operator's archives. On real processes with 8 shards under load,
the first kill left gaps of 1 to 5 entries in 4 shards, and `audit replay` of that operator's files failed.

The successor starts at a checkpoint. The old replica restarted, heard of its replacement from three operators, and
archived its log up to its own commit index, which preceded that checkpoint.

## Options

| Option | Result |
| --- | --- |
| The old replica stays a learner until it has applied its removal. | Not built. A learner gets entries only from the leader, which can be the successor or another moved replica, and so lack exactly those entries. It would also take its operator's only learner slot. |
| The successor waits for the old replica before its promotion. | Not built. A dead node would block the move, and a takeover after 5 minutes leaves the same gap. |
| The old replica asks each voter in turn for applied entries. | Built. It needs no leader and changes no configuration. Alone it still left one gap of one entry at the first kill, with `log_retention = "1s"` and 3 s of downtime. |
| The same, and voters archive nothing for a minute after a move, or until the removed replica reports that it has all entries. | Chosen. No gap in 36 killed drains. |

Trusting one voter adds no power: any voter can already send appends as a leader, and the copied entries go only into the archive, whose overlaps `audit replay` compares.

## What remains

If every voter has archived the entries, which takes `log_retention` (6 hours by default), the replica logs the range and leaves.
The other operators' archives then have it.
