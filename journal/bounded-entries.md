# Bounded log entries

**Problem.** One entry held a whole admin request of up to 8 MiB. The log is ordered, so the shard committed nothing until that had reached a quorum: 5 s for 2 MB at 20 Mbit/s.
[Its fixes](bugs/elections/large-change-deposes-leaders.md) had become a timer with four constants and a heartbeat flag in the replica, exceptions in placement and readiness, a quadratic penalty, and an order of shed keys that repaired the penalty. Four tests were still expected to fail.

## Decision

A body above 16 KiB is appended as chunks of 8 KiB, and then a command with the hash of the encoded request. The ledger executes that request exactly as an inline one.

| Question | Choice | Alternative |
| --- | --- | --- |
| Where chunks wait | In the stored state: 32 MiB and 64 changes for each shard, the idlest displaced first. Restarts and checkpoints need no code. | In memory, a dishonest leader of 32 shards would pin 1 GiB. |
| What identifies them | The hash, so a new leader continues a retry from the staged prefix. A dishonest prefix costs one 503, and is then deleted. | A slot that each term clears repeats the whole transfer. |
| Where the hash may stand | Only first in its entry, so workers can assemble it, and `PinHistory` can see it, from the state before the entry. | Anywhere: a leader could complete and execute a reconciliation in one entry, whose segments nothing has pinned. |
| When it is parsed | On a worker, once it is the next entry. For 8 MiB, parsing took 22 to 27 ms and applying 18 to 25 ms. | Ahead of the hash: saves those 25 ms once, but keeps a parsed request in memory on a leader's word. |
| A caller that leaves | A started upload finishes, so its business is charged. | Stopping would let an admin fill the log outside its quota. |

## Pacing

The window is the measured rate of chunks times the base latency plus 20 ms. In the simulation, with 8 MiB, one uplink of 20 Mbit/s for all of a node's connections, and 10 payments a second:

| Round trip, nodes | Transfer (least possible) | Payment, idle | During the transfer |
| --- | --- | --- | --- |
| 1 ms, five | 13.7 s (13.4) | 6 ms | 42 to 76 ms |
| 70 ms, five | 14.0 s (13.4) | 236 to 282 ms | 248 to 362 ms |

| What failed | Measured | Change |
| --- | --- | --- |
| Sending the free window at once | At 70 ms the chunks stayed in one convoy of 5, and used 62% of the link. | They are spread over the round trip. |
| Rounding the window up | 39 ms instead of 26 for each commit at 1 ms | It rounds up from a fifth. |
| The leader's own chunks raised its round trips from 1 to 26 ms, so it lost its weight and its shard after 2 s. | A new term in each transfer | While it sends chunks, 60 ms of its round trip do not count. This is the one exception that remains. |

**Still open.** Below about 10 Mbit/s the leader changes during a transfer, and the retry continues it. The forwarding of a body to the leader, the large answer, and a replica's catch-up are not paced.
A change of 16 to 100 KiB takes two to five more round trips than before. Commit latencies that vary by much more than 20 ms keep the window at a few chunks.

**Kept.** Timeouts that grow with a body's size, and the SDKs' separate connection for uploads, describe the client's link and not the log.
