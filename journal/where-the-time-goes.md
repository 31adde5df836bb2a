# Where the time goes

Measured at ac442370, with no change for speed.

**Setup.** The brief's full load: 40,000 wallets, 1,200 businesses, 3,000 payments a second and one agent with 300. Five node processes ran on **one machine**, an AMD EPYC with IFMA,
each pinned to two cores, and the generator to two more. They shared one virtual disk, and compilers and tests ran on the other twenty cores. No separate machines were used, so only `wide-area` has network delay, and
the highest rates are those of two-core nodes. Runs took 30 s, or 20 s for the last four columns. Only `peak` was repeated.

| | `peak`, three runs | `base-sustained`, 3,000/s | `wide-area`, 70 ms | `one-business`, 12,000/s | `sustained`, 18,000/s | `sustained`, 24,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| **Signed a second** | 3,167 | 3,183 | 3,148 | 11,824 | 17,533 | 20,884, and 10% shed |
| **The limit of one payment, ms** | 1.5 | 1.6 | 212 | 1.5 | 1.5 | 1.5 |
| Half answered, ms | 19, 21, 23 | 50 | 238 | 55 | 106 | 739 |
| 90% | 27, 31, 31 | 72 | 268 | 152 | 188 | 1,920 |
| 99% | 44, 49, 51 | 115 | 513 | 304 | 368 | 4,360 |
| The last | 107, 93, 118 | 170 | 651 | 461 | 791 | 5,970 |
| Median over the limit | 13 to 15 | 31 | 1.1 | 37 | 71 | Overloaded |
| **Phases, ms: half / 90% / 99%** | The second run | | | | | |
| `verify`: wait for a block, check the agent | 5.4 / 9.4 / 18 | 6.4 / 13 / 20 | 5.8 / 9.8 / 20 | 9.6 / 29 / 88 | 13 / 33 / 82 | 38 / 256 / 926 |
| `reserve`: a quorum's sync | 4.2 / 8.5 / 15 | 8.2 / 17 / 28 | 82 / 98 / 145 | 9.9 / 31 / 92 | 20 / 34 / 66 | 36 / 71 / 142 |
| `sign`: three shares | 1.9 / 4.4 / 9.6 | 15 / 28 / 48 | 42 / 49 / 79 | 8.1 / 23 / 57 | 15 / 32 / 69 | 29 / 88 / 209 |
| `seal`: a quorum's sync | 3.6 / 7.6 / 14 | 8.4 / 17 / 28 | 81 / 97 / 137 | 9.2 / 26 / 88 | 20 / 34 / 65 | 33 / 68 / 145 |
| `unmask`: the fork check, mask shares | 3.8 / 8.2 / 16 | 7.5 / 16 / 25 | 43 / 49 / 73 | 6.9 / 18 / 42 | 18 / 34 / 61 | 40 / 95 / 241 |
| `open`: check the signature | 0.4 / 1.0 / 2.4 | 1.5 / 3.6 / 7.9 | 0.7 / 2.2 / 5.9 | 4.4 / 16 / 45 | 5.9 / 13 / 28 | 12 / 29 / 73 |
| **The five nodes' own p99, ms: best / median / worst** | 46 / 47 / 48 | 100 / 118 / 126 | 370 / 401 / 478 | 228 / 300 / 309 | 244 / 289 / 426 | 1,352 / 1,569 / 1,676 |
| **The nodes' cores, %** | | | | | | |
| In the program | 42 | 59 | 42 | 45 | 72 | 74 |
| In the kernel | 15 | 12 | 14 | 12 | 10 | 12 |
| Idle, with a thread waiting for the disk | 22 | 20 | 17 | 18 | 13 | 8 |
| Idle, waiting for a peer or the next block | 20 | 8 | 26 | 24 | 5 | 6 |
| Taken by the host | 2 | 1 | 1 | 1 | 0 | 1 |
| **CPU profile, %** | The first run | | None | | | |
| Ledger, Raft and rounds | 39 | 40 | | 37 | 48 | 44 |
| Cryptography | 13 | 26 | | 25 | 26 | 27 |
| Sending and receiving | 23 | 19 | | 14 | 11 | 12 |
| Writing to disk | 15 | 9 | | 16 | 8 | 9 |
| Go's runtime, and the rest | 9 | 7 | | 9 | 6 | 8 |
| **A node has a sync running, % of the time** | 83 | 77 | 75 | 55 | 48 | 34 |
| One sync, ms: half / 99% | 1.1 / 4.9 | 1.3 / 8.4 | 1.0 / 7.1 | 1.2 / 8.3 | 1.6 / 9.2 | 1.4 / 15 |
| All traffic, MB/s | 18 | 143 | 30 | 46 | 71 | 102 |
| CPU for a payment, µs | 1,951 | 2,221 | 1,881 | 500 | 459 | 408 |

**Sources.** Answers are timed by `cuvane-bench run`, from the scheduled arrival. The last three columns use `--transport stream --clients 8`. Phases, syncs and the nodes' p99 are the growth of the
`cuvane_*_duration_seconds` histograms, interpolated within buckets that are up to 2.5 times wide. The cores are from `/proc/stat`, and the profiles from `/debug/pprof/profile`, each stack counted once.
The shares cover the whole run: load is continuous, so no node finishes before another.

**The limit.** A payment needs three syncs, three round trips between nodes (four on Base), one with the client, and [0.2 ms of arithmetic](scheduling.md#roofline), which is too little for Base.
Here a lone synchronous 4 KiB write took 0.31 ms and a loopback exchange 0.09 ms, both medians. The same roofline allows 38,000 payments a second on ten cores, so the highest rate is within a factor of 1.8.

## Why the last ones were last

| Run | Cause |
| --- | --- |
| `peak`, Base | No node was slower: in the second run of `peak` they differ by 2 ms, though one signed 60% more than another. The tail comes in bad seconds, whose p99 is 50 to 86 ms against about 30. The median rose with the mean sync, 1.03, 1.27 and 1.32 ms, which points to the shared disk. Payments under 400 ms are not logged, so that is not proven. |
| `wide-area` | Every logged slow payment was in the first two seconds, just after the delay began. Most later seconds have a p99 of 250 to 300 ms. |
| `one-business` | More work: one node led the shard for 74% of the payments. It used 1.44 cores, and the others 1.07 to 1.2. |
| 18,000/s | One slower node, with a p99 of 426 ms. It signed half as much as the others, and all three logged slow payments were its own, two of them after 320 ms in its queue. |
| 24,000/s | The queue: `verify` was the longest phase in 44 of 75 logged payments. 30,086 calls were late. The generator's two cores were also short, and it sent up to 1.6 s late, so this column does not show whether the nodes alone miss the 2 s. |

## What stands in the way

- **At the brief's load the nodes wait.** 5 ms of 21 are the wait for the next block, which is cut every 10 ms. The three phases with a sync take 12 ms for 3 ms of syncs, and a node's log is busy 83% of the time,
  so most writes first wait for the previous one. Each node's threads also wait 0.6 to 0.7 s in each second for one of its two cores, since all nodes work at the same instants.
  A shorter interval would cost CPU: a payment already takes four times as much as in full blocks. Twice the limit is out of reach without fewer syncs in a row.
- **At high load the nodes compute.** The ledger, Raft and the rounds take 44 to 48%, and cryptography a quarter.
- **Over long links the design is at its limit** of three round trips.

## The overload again, with a generator that keeps up

At fd64cfae the other cores were quieter, so that one Ed25519 verification took 57 µs instead of 70. The generator had six cores, and each node three threads on its two. One run each:

| `sustained` | Signed a second | Half / 90% / 99% / last, ms | CPU for a payment, µs | Shed | Late |
| --- | --- | --- | --- | --- | --- |
| 24,000/s | 23,436 | 43 / 86 / 184 / 363 | 352 | 0 | 0 |
| 36,000/s | 30,305 | 226 / 564 / 1,170 / 2,100 | 287 | 14% | 7, with a generator up to 0.3 s late |

So the last column above shows the setup more than the nodes, and the other columns are probably high too. The highest rate is within a factor of 1.3 of the roofline's 38,000.
