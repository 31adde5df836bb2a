# An independent check of early shares, log writes and the packed cache

A model that wrote none of these changes listed the promises, recorded the clients' calls on real processes under faults, and checked the records.
Its verdicts are model-labelled. **No run violated P1 to P4. P5 was missed on saturated cores, and not again on separate ones. A node exceeded the smallest `memory_size`, and
a power loss of all five nodes proved to be a weak test.**

## Promises

| Promise | Change that could break it |
| --- | --- |
| P1: a signature is valid for the intent's bytes, has its approvals, and no signer has objected. | Early shares |
| P2: signed plus reserved stays within each cap, and a refusal for a cap is justified. | Early shares, packed wallets |
| P3: a retry returns the same signature or refusal, also after a power loss, a full disk or an upgrade. Receipts verify. | Log writes, archiving, unasked receipts |
| P4: nothing is sealed under a version older than an acknowledged edit, freeze, suspension or denial. | Early shares |
| P5: three connected operators answer in 2 s, and no fault refuses a valid payment. No honest node halts, bans or raises an alarm. | The block interval |
| A full `data_dir` stops the node, and loses nothing. | Log writes, archiving |
| The sixth release's data, SDKs and command line keep working, and exports verify. | Entry version 6 |
| A node uses at most `memory_size`. | The heap's size |

Neither checker imports the product. *Black-box* is [the project's](../docs/contributing/blackbox.md). The other is outside the repository: it has network namespaces, aims
half of its faults at a leader, and has a FUSE file system that drops or tears unsynced writes. It reported all 29 corruptions of one of its records.
Each run has both chains, binding caps, edits, freezes and approvals, on four shards at 150 to 450 payments a second. The builds range from 1349424e to e643850a.

## Runs

Where it was recorded for these long waits, the shared cores were 94 to 98% busy, mostly with other work. The last column repeats the kind of fault on eight separate cores, in a shorter run.

| Run | Faults | Calls | Signed | Calls repeated at the end | Longest wait, s | On separate cores, s |
| --- | --- | --- | --- | --- | --- | --- |
| 30 ms; kills, pauses and cuts of one or two | 35 | 42,508 | 25,633 | | 5.6 | 1.1 |
| The same, black-box, with two operators' deny rules | 21 | 62,300 | 9,119 | | 2.9 | |
| The same with another schedule, on the last build | 22 | 62,313 | 9,017 | | 1.4 | |
| Power loss of 1, 3 or 5, black-box with write caches | 14 | 87,954 | 16,572 | | 4.9 | |
| Power loss at a file operation, on FUSE | 15 | 49,120 | 16,826 | 21,358 | 7.3 | |
| Power loss of 1, 3 or 5, ext4 | 16 | 38,802 | 14,284 | 17,223 | 3.7 | 0.8 |
| Power loss, one disk returns: ext4 | 10 | 46,303 | 15,983 | 20,840 | 24 | 1.2 |
| The same on XFS | 5 | 22,190 | 8,288 | 9,574 | 1.2 | |
| The same with `data=journal`, and `io_setup` refused | 5 | 23,488 | 8,299 | 10,300 | 7.0 | |
| Power loss, two disks return: black-box `flushes` | 5 | 91,436 | 22,816 | | 1.99 | |
| Kills of 3 or 5 on ramfs, which rejects `O_DIRECT` | 3 | 10,395 | 3,955 | 4,245 | 0.1 | |
| Full ext4 on 1, 3 and twice on 5, with 17 exits | 4 | 32,594 | 12,013 | 14,377 | 5.9 | 2.3, see below |
| Rolling upgrade by SIGKILL, at 30 ms | 4 | 22,459 | 7,517 | 9,514 | 6.5 | 0.6 |
| Upgrade after a power loss of all five, at 70 ms | 4 | 29,867 | 9,976 | 12,920 | 13 | |
| 480 wallets in a cache of 600 KiB | 4 | 50,424 | 11,127 | 21,054 | 36 | 0.8 |
| 120,000 wallets with `memory_size = "1GiB"` | 2 | 69,231 | 17,895 | 25,053 | 1.99 | |

- **Full disks.** On separate cores 113 calls were reported as late, in three outages. For the longest of each, the 2.0 to 2.3 s ended when the third node exited. The driver counts a node as up until then,
  although its disk is full, which P5 excludes. The checker also reports each exit, which is the documented behavior.
- **Upgrades.** When the sixth release lost its quorum, 12 and 42 payments were decided but unanswered, and 10 and 32 were reserved. Both releases then exported and verified all 39
  businesses of each run. An archive that both releases had written replayed to an export.
- **The sixth release's clients** passed against these nodes: 38 commands with their exit codes, its benchmark with its Go SDK on both transports, and 101 tests of its TypeScript SDK.
- **The cache.** Both builds had counters, and the first a smaller constant. In the small cache, one node packed 29,617 wallets, unpacked 24,189 and dropped 5,686, while daily caps refused 6,840
  payments. With 120,000 wallets it packed 61,907, unpacked 7,366 and dropped none.

The last pass ran on 1e0aa2e5, with the cores 60 to 68% busy, and had no violation.

| Run | Faults | Calls | Signed | Longest wait, s |
| --- | --- | --- | --- | --- |
| 30 ms; kills, pauses and cuts, with another seed | 15 | 15,881 | 9,800 | 1.1 |
| Power loss, one disk returns: ext4 | 4 | 17,612 | 6,743 | 0.9 |
| Rolling upgrade by SIGTERM, with all retries and exports | 4 | 15,540 | 5,476 | 0.7 |

## A power loss of all five does not test the flush

A planted build never flushed its log. It **passed** three runs with seven power losses of all five nodes, in both checkers. In each of the five losses with counts, one disk had
lost under 20 sectors, and the longest log wins the election. Any other file's sync flushes the whole device, and a torn write can keep most sectors.

The test that works first kills two nodes. Only the other three acknowledge, and then lose power. One of them returns, with a `vouch`, beside the two that are behind, so its disk
alone must hold everything. The planted build forked within three rounds, and all five nodes halted. The black-box driver has no `vouch`, so its new schedule `flushes` lets two return. The planted build
failed that in the third round. `strace` confirmed one `io_submit` of two writes and one `fdatasync` for each group on ext4.

## The smallest `memory_size` could not be kept

With `"1GiB"` and 120,000 wallets of 40 payees, nodes built with cgo peaked at 1.4 to 1.6 GB. The Go heap kept its 768 MiB, and 625 MB were outside it, where Pebble's cache has a fixed 384 MiB.
Without cgo the live heap reached the limit, and a collection ran every 270 ms. Scaling the caches would support machines below the manual's minimum of 4 GiB, which nothing else was measured on.
So the setting now starts at `"4GB"`. A smaller machine or cgroup is still accepted. With `"4GB"`, the same wallets and 700 payments a second, the peak was 3.05 GB.

## Not checked

- A kernel's memory limit. The only memory cgroup on the machine belonged to its environment, so these runs have the peak resident size instead.
- Rates near saturation, where the block interval is longest, and several nodes for each operator.
- The waits of the sixth release, since no late answer within the conditions of P5 repeated on separate cores.
- A power loss on a file system that rejects `O_DIRECT`, and a sandbox that permits `io_setup` but not `io_submit`.
- Dishonest operators, wrong clocks, midnight, key epochs, recoveries, buckets, and a signature that no client received.
