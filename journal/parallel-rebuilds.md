# Rebuilds of a large index

## Problem

An empty node voted after 101 s at 302 million keys. For the first 50 s the sources hashed one stream, key by key, on one core each.
One of them then sent 23 bytes for a key, and the receiver encoded each key again. One false byte was found only at the end, and cost the whole download.

## Without a hashing pass

Three operators must sign one digest of the index, but each replica merges its runs at other times.

| Option | Result |
| --- | --- |
| Cache the digests of key ranges | Useless. Hashed keys change every range. |
| A lattice hash of the set, kept current with each write | Not built. At about 1 µs for a key, the receiver would need 300 CPU-seconds for 300 million. |
| An additive MAC under a key of each pair of operators | Not built. It is fast, but new cryptography, and no replica could [retain](checkpoints.md) such a proof for another. |
| The same first run on all replicas, cut at a log index | Not built. It would leave 6% of the keys to hash. It needs a boundary in the ledger, and a fallback while the signers' merges differ. |
| Sign each range, and download it while the next is hashed | Not built. The spool and the retained checkpoint would each need many certificates. |
| **Keep the pass, but make it parallel and cheap** | See below. |

So the pass remains, and it still grows with the index.

## Design

- **Parts are the index's own pages.** Their encoding depends only on the keys, so the replicas agree on it. They take 16.4 bytes for a key, and the receiver only adds checksums.
- **Each prefix has 32 ranges, which are hashed in parallel,** if the first one fills a chunk. That test depends only on the keys too, and a small index stays one chunk.
- **Each chunk names the digest of the next.** A list of digests would grow to 8 MB for 16 billion keys. The chain needs no further message, and the signed offer keeps one digest.
  No unverified byte reaches the installation or the spool, so a false chunk costs only its sender.
- **The other signers help while the first source is fast.** The timeouts for [slow links](checkpoint-transfers.md) apply to the first source as before.
  A first version switched among all three after a timeout. At 2 Mbit/s that queued one more copy of a chunk, so the third is now asked only at the longest timeout.
- **The filter follows after the vote.** Until then a new key takes one read.

A first version spooled each chunk during the next one's write. A node that stopped then fetched a written chunk again, so chunks are now hashed on arrival, and spooled and installed at the same time.

## Measurement

Five nodes and a load of 400 payments a second shared eight cores and the disk of a busy machine. One shard had synthetic keys, the sources had no filters, and the page cache was empty.
The times are from the start of the empty node, and the two versions alternated.

| Keys | Version | First chunk, s | Ready, s | Received, GB |
| ---: | --- | --- | --- | ---: |
| 30 million | Before | 5.3, 5.0 | 11.4, 10.9 | 0.69 |
| 30 million | After | 1.9, 1.8 | 3.9, 3.9 | 0.49 |
| 300 million | Before | 45, 54, 47 | Over 92 (stopped), 119, 108 | 6.9 |
| 300 million | Parallel parts alone | 21 | 40 | 4.9 |
| 300 million | After | 14, 11, 9 | 28, 24, 26 | 4.9 |

In the third run after the change, one source had not started, because its port was taken.
The last step merges spans of records instead of single ones, keeps values packed in memory, and hashes, spools and installs chunks in separate tasks. These were not measured apart.

The pass is bound by the cores, which four sources shared. The transfer is bound by the receiver, which writes each byte twice, to the spool and to the run.
The first source therefore still sent four fifths. At 1 Gbit/s the 4.9 GB would take 39 s, so the gain there is about two times, computed.

Segments were copied at a constant 64 MiB/s. They now follow the node's spare capacity, from 16 to 256 MiB/s. That rate was not measured.

## An independent test

With 20 million keys and 150 payments a second, an empty node was killed twice during its download, and resumed. Another lost one of its peers, and a third all four. They were ready after 14, 8 and 39 s on a busy machine.
No retry of an old payment got a second signature, also with only those three running.
Two clusters shared `archive_dir`. `audit replay` read both, and now reads only its manifest's. A starting node deletes the other nodes' unfinished files there, so their task fails once and is repeated.
