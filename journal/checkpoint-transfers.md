# Checkpoint transfers

## Problem

Segments left the checkpoint, but the request index stays in it: 22 bytes a key in the stream, so 7 GB for each of 32 shards at ten billion payments.
One chunk of 1 MiB was in flight, which is 15 MB/s at a round trip of 70 ms. A restart discarded up to eight downloads, a move between one operator's nodes
copied from the other companies, and the status showed none of it.

## Several chunks in flight

A request carried the cursor from the previous reply, so no second one could be sent.

| Option | Result |
| --- | --- |
| The source pushes several chunks for one request | Not built. One lost chunk would need a second protocol. |
| Larger chunks | Not built. At 2 Mbit/s one already takes 40 s. |
| **The source keeps each chunk's cursor from hashing, and a request has only an offset** | About 60 bytes for each MiB. The cursor left the protocol. |

A fixed window of four would quadruple the queues that [once stalled a slow link](bugs/moves-and-rebuilds/rebuild-at-two-megabits.md). So it grows only while chunks take under 400 ms.
Reading the code also showed that a request for a snapshot that was still being hashed read a map that the hashing wrote. Such a request is now ignored.

## Resuming

| Option | Result |
| --- | --- |
| Keep the half-built state | Not built. Tables, the index run, the log spool, the digest and the extension check would each need a durable position. |
| Fetch only the keys that a newer checkpoint adds | Impossible without the segments: a key has no time, and its value is a position in an unknown business. |
| **Keep the three signed offers and the chunks in unsynced files, and feed them to a new receiver** | It trusts the disk no more than a peer. It needs the stream's size in free space, and removes itself when that gets short. |

The sources keep their snapshot for as long as the transfer has run, from 1 to 15 minutes. After a longer outage, or a restart of both, that shard starts again.
The last chunk is never kept. Otherwise a node could install, without asking anyone, a state that a recovery had abandoned while it was down.

## Where it comes from

A sibling's signature does not count, but it is the first source if its digest equals the signed one. The first version waited for it only if it had already
answered, and in the simulation three other operators were faster. It now gets as long again as they took, and at least 2 s.

Segments come from the operator's own bucket, or else from a sibling. The index does not come from the bucket. Deriving it would read 144 bytes a payment
instead of 22, and make the vote depend on the segments again. A copy of the runs there would be rewritten with each merge, and would still need three digests of a current state.

## When three operators cannot catch up alone

- **Three operators catch up alone only from each other's logs.** A checkpoint needs three signers, so a fourth must return if neither of the other two
  has the entries that one lacks. A node drops them if its disk runs low. A rebuild or a move omits them if they exceed 1 MiB,
  a signer has archived them or cannot read them, the first copy fails, an earlier release made the checkpoint, or a dishonest operator interferes.
  If the leader has restarted since it last heard the lagging operator, its whole unarchived log counts toward the 1 MiB.
  If the remaining two have lost their disks, none can return, and the shard needs a recovery.
