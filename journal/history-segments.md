# History segments

## The problem

At 6de847a the state kept 205 bytes of each payment on the fast disk for ever, and a rebuild hashed and sent all of it: 1.8 s and 286 MB for each million payments. A year at 3,000 payments a second extrapolates to 19 TB, and to a rebuild of 25 days at 100 Mbit/s.

## Who decides a segment

| Option | For | Against |
| --- | --- | --- |
| `Apply` closes a segment and stores its root | No other mechanism | The root needs a sort and a hash of 4 MiB, about 25 ms, at an index that all replicas share. A migration would do that for the whole history, on the event loops. Not built. |
| A log command with three operators' attestations of the root | In the background | A command, a peer message, signatures that depend on the key epoch, and a leader that can stall it. Not built. |
| **Each replica derives segments from its stored records** | No command, and no change of a verdict or a ledger key. The migration is the ordinary mechanism with a backlog. | A replica that signs a checkpoint must first hash the segments that it has not evicted. |

Events are immutable and carry log time, which never falls. So the order (time, business, sequence) is final below the head's time, and "the next 4 MiB in that order" is the same on every replica, whenever it looks. Entry hashes have no time, so they have segments of their own, by index.

A checkpoint is the state as if every closed segment were evicted (`history.LiveState`). That needs no object store, so a replica whose bucket is down still signs the same digest. During a migration it costs what every checkpoint cost before.

A root is a Merkle tree of two levels: the hash of a directory of 128 page hashes. The directory has 7 KB and is needed to find a page anyway, so a binary tree would save no read. Lists needed no index, because events already link to their predecessors.

## What stays on the fast disk

| Record | Why |
| --- | --- |
| Request and payload keys | A new payment must find that it is new without the store. |
| Hashes of executed admin requests and decisions | The same, against replays. They grow with people's actions, not with payments. |
| About 60 bytes for each segment, and 20 for each business in it | The catalog. That is 0.15 bytes a payment with 150 busy businesses in a shard, and 20 if every payment of a segment has its own business. |

**Events still pass through Pebble.** They are needed there for a minute, so that retries, receipts and event feeds do not depend on the store, and a state must be atomic with its applied index. A separate file for the open segment would need its own index, snapshots and crash recovery. It was not built. In `BenchmarkEviction`, inserting and flushing an event with a wallet's counters takes 1.1 µs, which bounds the gain.

## Reading without blocking

A read of an evicted record returns an error that carries its load. Reads and prechecks change nothing, so they are repeated. `Apply` cannot be.

| Option for `Apply` | Result |
| --- | --- |
| Block | A slow bucket stops heartbeats. Rejected. |
| Suspend it in a coroutine | Every other user of the ledger would have to know about a half-applied entry. Rejected. |
| Change the verdicts so that none reads an event | A duplicate's refusal names the old request ID, and a reconciliation compares transactions. Rejected. |
| **Pin the old payments before the entry** | Chosen. The leader does the same before it proposes, so with all stores down no such entry reaches the log. |

The risk is a read that the pinning does not predict. The ledger's fixture therefore replays the log of every test with each event evicted after each entry. Without the pins, 44 tests fail. Three reads were found by reading the code instead:

- A seal under a changed policy evaluates its payment again, and looked up the payment that its memo names. Entry version 4 skips that.
- An edit can raise the fee limit for a duplicate in the same entry. The lookups now use the widest limits.
- A key epoch's switch read the hash of its proposal's entry, at any age. That hash is now in the live state.

A fourth remained at first: a dishonest leader could authorize a withdrawal and sign it with an old payment's bytes in one entry, which restarted every honest replica (`sim.TestLeaderCannotRestartReplicasWithAnOldPaymentsBytes`). Its cause was that of the second: the pins followed a predicted verdict. Widening the prediction again would have left the kind, so the keys now follow from the command's bytes alone (`Chain.DeriveMemo`). Reading the code then gave two more ways to apply an entry without its pins, neither of which was reproduced: a full queue skipped the preparation, and a preparation could precede the creation of its wallet by over a minute of log time. The caller now does a skipped job, and such an entry is prepared again. The restart remains only against a defect, which would otherwise stop all five nodes.

**What failed.** At first a repeated read relied on the page cache. With the simulation's 16 KB cache and a hundred simultaneous retries, pages evicted each other before their readers returned, and 4 of the random runs never finished. A load now keeps the one record for 100 ms, whatever the cache does.

The fork check treats a head whose hash is being loaded like one that is ahead: it counts as dissent. The extension check used to compare every event. A head's hash covers them all, so now it reads one hash, from a segment of the checkpoint if it must. Only a ledger of entry version 1 still compares events.

## Freeing the space

`BenchmarkEviction` writes four million events to one shard, 444 MiB without eviction. One run each; the size is taken 20 s after the last eviction.

| Variant | Evicting meanwhile: peak, end | Evicting afterwards, as in a migration: end |
| --- | --- | --- |
| Range deletions alone | 321, 288 MiB | 444 MiB |
| With a compaction when a quarter is deleted | 314, 261 MiB | 322 MiB |
| **And blob files rewritten after 1 s instead of an hour** | 82, 15 MiB | 16 MiB |

The wrong guess was that compactions suffice. One policy in a blob file keeps all its events on the disk.

An eviction takes 2.3 to 3.3 µs for each event, on each replica: 1.5 to plan, 0.4 to copy and hash, 0.75 to compress, and 0.5 to write and verify. The read-back decompresses and hashes, because a comparison of bytes would miss a fault of the compressor, which would be the same at all five operators.

## On real processes

Five nodes and the generator shared 16 cores with other jobs, so latencies say little. `sustained.json` ran at 10,000 a second for 12 minutes: 7.1 million payments in 8 shards, with a cache of 16 MiB, segments in a directory, and archives deleted. One run; sizes are those of one node.

| Minute | Pebble | Index | Segments | Resident memory |
| ---: | ---: | ---: | ---: | ---: |
| 2 | 298 MB | 21 MB | 100 MB | 1,576 MiB |
| 5 | 289 MB | 56 MB | 359 MB | 1,655 MiB |
| 8 | 310 MB | 91 MB | 608 MB | 1,622 MiB |
| 12 | 302 MB | 129 MB | 878 MB | 1,676 MiB |

- A payment added 137 bytes to the segments and 19 to the fast disk, all of it index and filters. Open descriptors varied from 426 to 1,072 without a trend; most are blob files.
- The run broke P5 for 40,423 calls, from minute 9 on. The machine's load average was then 77, and the generator itself lagged by up to 3.7 s. It was not repeated on a quiet machine.
- Afterwards, the retry of the oldest payment took 1.7 ms, and a page of 100 old payments 7 to 11 ms, with the files in the page cache.
- An emptied node voted after 4 s on loopback, without load, and had its 391 segments after 29 s.
- A second run of 200 s, with one operator's segments deleted and another node killed six times, had no violation. It showed that a shard without reads noticed the loss only at its next listing, so one lost object now makes all shards list theirs.
- With 32 shards at 10,000 a second, evictions took 6.2% of a node's CPU and pinning 0.9%. That is more than the benchmark predicts, probably because a slowly filling shard plans its open segment again every 15 s. A count of the open bytes would avoid that.

Of 140 further seeds of `TestRandomFaultsOfObjectStores`, one broke P5 by 0.1 s. A leader lost a segment 70 ms after evicting it, and its peers had not yet flushed those events, so none had the object. A request for an absent object now makes a replica flush and evict, at most once in 15 s. The first guess, an unreachable peer, was wrong; its change stays: a peer that has timed out is asked last.

## Twenty million payments

Five nodes with 32 shards shared one virtual disk with other jobs. `history.json` signed 20.3 million payments without a violation. `BenchmarkLongHistory` has the other rows; its timed parts had 8 cores for the nodes and the generator together.

| Measurement | Result | Target |
| --- | --- | --- |
| Growth for each payment, from 3.2 million on | 144 bytes of segments, 19.1 of [index](request-index.md), 0.03 of catalog | 220 and 16 |
| Resident memory; descriptors | From 1,751 to 1,978 MiB, of which filters explain 44; about 800 to 1,070 without a trend | Flat |
| A retry; a page of 100, both 14 million payments old, after a restart | 56 and 74 ms; 58 and 70 ms from SeaweedFS | 200; 500 |
| An empty node votes, at 70 ms and 3,000 payments a second | 12.9 and 13.3 s | 30 |
| The median second's p99 meanwhile, against before | 339 against 275 ms, and 405 against 402 | 1.5 times |
| p99 of `peak.json` with filters of 1 MiB and the index dropped from the page cache, against an empty cluster | 271 against 43 ms with other jobs on those cores, then 48 against 31 | 25 |
| Signed each second under overload, likewise | 7,300 against 17,900 beside another cluster's rebuild, then 11,200 against 21,500 | Within 15%, or the disk's limit |

At 1.5 reads a payment and node, 11,200 payments are about 85,000 reads a second. The disk gave 59,000 direct reads to 128 threads, in one run beside other jobs. So the disk may be the limit, but the reads also took 22% of the CPU.
Between the two runs, evictions became paced and stopped reading an open segment again at each search, which had taken 8% of the CPU. Their gains were not measured apart.

A file system that drops unsynced writes lost power at a segment's write, sync, rename and directory sync, at an archive's rename, during the migration from 6de847a and while a bucket hung, on one to five nodes. One operator's segments were deleted in each of the three runs.
All 1.19 million signed payments were then sent again, and returned their first signature. No power loss was timed to hit an eviction's flush or the body of an upload.
Calls waited up to 4.8 s after all five nodes were upgraded at once. In one run of `history-faults.json`, 46 waited over 2 s after the restart of all five, on a busy machine. Neither was traced.

## Copies of small segments

With 8 copies at once and a round trip of 74 ms, a rebuilt node fetched 363 of 389 small segments in 11 s, and failed seed 800018 of `TestRestrictionsHoldUnderRandomFaults`. Raising the limit for all sizes would
quadruple the queue on a slow link, whose requests then time out. So up to 32 run only while their total size is at most one range of 256 KiB.
