# The log's growth

## Problem

Without `archive_dir` the log stayed in `data_dir` for ever, and a full `data_dir` stops the node. The sizing table omitted it, and the first alert came a day before the end, only with Prometheus.

An estimate of 867 bytes for each payment, or 225 GB a day at 3,000 a second, came from the growth of the segment files under another generator. Summing the entries of 40 s of `workloads/sustained.json`,
without the creation of its wallets, gave less than half. The difference was not traced.

| Traffic | Payments | Bytes of log for each | Compressed |
| --- | ---: | ---: | ---: |
| Solana, 3,000 a second | 127,161 | 378 | 274 |
| Solana, 300 a second | 11,766 | 472 | 363 |
| Base, 300 a second, 4,000 wallets | 12,716 | 502 | 379 |

At 3,000 a second that is 98 GB a day, and 71 GB compressed. The generator's requests are short, so descriptions and unusual transactions take more.

## Compression

The guess was a factor of three. But the log already stores payments in a compact form, and most of the rest is keys, signatures and hashes. These are for 72 MB of entries, on a busy machine:

| Codec | Ratio in 256 KiB | In 1 MiB | In 4 MiB | MB/s |
| --- | ---: | ---: | ---: | ---: |
| S2 | 1.35 | 1.36 | 1.36 | 210 to 630 |
| **zstd, fastest** | 1.40 | 1.42 | 1.42 | 64 to 108 |
| zstd, default | 1.42 | 1.46 | 1.47 | 41 to 47 |
| zstd, best | 1.44 | 1.48 | 1.51 | 5 |

So compression delays a full disk by 40%, and does not prevent it. The warning and a bucket matter more.

Each record of up to 1 MiB is one frame inside an ordinary record, so the checksum covers the stored bytes, and a reader's memory stays bounded. A record that does not shrink, or is over 2 MiB, is stored
as before. The size without compression is therefore an upper bound, and the checks of the free space use it instead of compressing three times.

## Where

Compressing the log's own segments would have put a decoder in replication and in the repair of damage. Archiving already frees those segments, waits for lagging operators and keeps a reserve,
so it now simply runs by default, into `data_dir/archive`. Two things followed:

- A backup used to hold the whole log. It now includes that directory, and `--verify` checks it.
- Logs no longer start at index 1, so a recovery needs `--copy-from` for each node whose data is older than `log_retention`. After the loss of three disks with 78,000 payments, the sixth release
  replayed the log and was ready after 7.8 s, with 2.4 s of CPU on an empty node. With copies it took 26 s and 10 s of CPU. Each is one run on a busy machine. Replaying the source's archives would avoid
  that, but its report would have to show that they are whole and of its own log.
- The first run after an upgrade has the whole log as its backlog. Taken at once, it freed no segment before its end, and a damaged replica waited for it without voting. A run on `data_dir`'s file system
  now takes one hour of all shards' log at a time.

## Latency

A run archives 45 minutes of log, at about the same time on all nodes. These runs had five nodes and the generator on 8 cores, one shared disk, 620 MiB of old log on each node, and 3,000 payments a second for 15 s:

| Archiving | p50, ms | p99, ms |
| --- | ---: | ---: |
| None | 19 | 35 |
| At full speed | 64 | 148 |
| At 40% of a core, like a compaction | 36 | 81 |

Each is one run. The guess that a compaction's pace would do was wrong. Both runs also spent their first 6 to 8 s reading the log only to measure it. Two changes followed:

- The measurement is skipped if all the log's files would fit in the free space.
- A run reads at four times the rate at which the log was written, and so takes about a quarter of its interval. That rate is the log's size over `log_retention`, so it needs no counter, and a backlog
  raises it. A low disk or a leaving replica lifts the limit, up to the pace of a compaction.

Six more runs had 10,000 wallets, 17 s of traffic, and a retention that gave 5 to 6 MB/s, a little above the rate for 3,000 payments a second. The first archive run was moved forward to cover the traffic:

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Archiving | no | yes | yes | no | no | yes |
| p50, ms | 10.3 | 13.4 | 13.2 | 17.6 | 18.9 | 22.7 |
| p99, ms | 47.0 | 47.8 | 38.3 | 45.9 | 48.9 | 64.6 |

The median p99 is 47.0 ms without archiving and 47.8 with it. The worst run is one with it. The machine slowed throughout, as the p50 shows, so these runs exclude a doubling but not a few milliseconds.
They ended before any segment was freed, and no higher rate was tried.

## The warning

A node samples its free space each minute, and extrapolates the last 24 hours, which covers the daily cycle of the traffic and of a cleanup. It forgets the samples while it is being rebuilt.
`status` and an alert warn at 7 days. The samples are in memory, so there is no forecast for two hours after a start. The older alert on 6 hours of `predict_linear` stays, because it notices a sudden change sooner.
