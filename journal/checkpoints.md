# Checkpoints, archives and offline recovery

## Problem

A replica that replays its log verifies everything itself, but its rebuild time grows with history, and no log can ever leave the disk. Raft's answer is a snapshot from the leader. Here that would let one operator hand a follower a forged policy, and the follower would then sign under it.

## Options

Only the last was built, so the others have no measurements.

| Option | Why not |
| --- | --- |
| Always replay | Needs the whole log on a live disk for ever. It is kept for logs under 4,096 entries. |
| Raft's snapshot | State on one peer's word. |
| A Merkle tree over the state, signed regularly | Every payment pays for tree updates, for an event that is rare. |
| Hash a snapshot at fixed intervals | Every node reads its whole state again and again, and the state never shrinks. |
| Hash a snapshot on request | Chosen. The leader appends a command, each replica hashes its own snapshot at that index and signs, and the newcomer streams from one of them. Payments pay nothing. |

The price is that three operators read the shard's whole state for each rebuild, and that the stored bytes must be identical on all replicas, whenever each flushed. A checkpoint also needs a shard that can commit.

## Measurements

Five processes on one shared 32-core machine, load average about 60, 200,000 payments in one of four shards.

| What | Result |
| --- | --- |
| Empty node until ready, three runs, under light load | 2.2, 1.9 and 2.0 s, for 37 MB of state |
| Offline replay of the same log, with the agents' signatures | 4.3 s, for 69 MB of archive |

So at this size a checkpoint only halves the time. Its real gain is that the log need not exist. Larger histories were not measured here.

## A checkpoint must extend the replica's own state

Three signatures show that one honest operator holds the state, but not that it is on this replica's fork. The first version checked nothing more. In the simulation one dishonest leader moved two replicas that had spent the cap to a fork that had not, and signed three caps.

The log's hash chain cannot settle it, because the entries between the two heads are archived. Only the last option was built.

| Option | Cost |
| --- | --- |
| Sources attest the fetcher's head | They have the hashes of recent entries only. |
| Store 16 bytes of the chain hash for each entry with a seal or a policy change | Up to 16 bytes per payment, for ever. The leader chooses the entries of both forks, so it needs only a collision: about 2^64 hashes. |
| Compare the state itself while it streams in | Chosen. No stored byte, no work in Apply, no change to a message, and full SHA-256. |

Each business already has a hash chain over its events, which hold every policy change and every final payment, and are never deleted. The fetcher hashes the checkpoint's first events, as many as the replica has, and must reach the replica's own head.

- **Events are not enough.** A sealed payment has no event until its signature is recorded, and a dishonest leader need never record it. So each open seal must also appear in the checkpoint, open or final.
- **The replica may apply entries during the fetch.** It then discards the checkpoint and fetches again. That needs no snapshot of its own state. After a restart it first replays its log up to the stored commit index. No test forces either case: with the second condition removed, the test with a crash still passes, because its log is short.
- **Cost.** Scanning and checking a state of a million payments and 40,000 wallets took 1.4 s on one core of the shared machine (`BenchmarkLargeBusiness/extension-check`). Only a replica that has data pays it.
- **Evidence.** With the check removed, `TestCheckpointOfAnotherForkIsNotInstalled` fails. In 2,000 random seeds with honest operators, 31 replicas that had data were replaced, and no seed ended with a `head_conflict`.
- **Left open.** A commit index is stored only with the next log write, so a crash can make a replica forget that it applied its last seals. Closing that would put another fsync before each mask share.

## Archiving

- **By age, not by length.** Shards share segment files, so a segment is freed only when every shard has left it. With "keep the last N entries", one idle shard would pin every segment. The first version sampled each shard's applied index in memory, so a node that restarted more often than `log_retention` never archived. It now searches the entries' stamps.
- **Only what all five have applied.** Otherwise a short outage would force a checkpoint.
- **The first plan would have crashed leaders.** The store could move a log's base, but a running replica cached the old one, and a read below the new base is a fatal storage error. Reading the code showed it before any run did. Treating that error as "compacted" was rejected: the base could move between a bounds check and the read of a term. The replica now raises its base on its event loop first, and the files move afterwards.
- A new replica with a short but archived log first tries to replay it. It then set its empty disk aside and raised an alarm. It now does so only if it holds an entry.

## Three lost voters

- **The freeze is in the recovery write.** The first idea was that a new leader proposes the freeze when it sees a recovery index. That needs a gate on every path that seals, and a record of whether the freeze has happened. As the only voter's next entry it precedes all later ones by construction, and costs no code on the payment path.
- **Archiving and recovery conflict.** With at most two survivors there is no checkpoint, and an archived log cannot be replayed. The way out is to copy a survivor's data directory, which holds no secret in the clear. That takes state on one operator's word, but so does the recovery itself.
- **Wrong guess: three holders suffice.** With a copy on two more nodes, the last two waited 90 s for a checkpoint that never came. Three voters commit with two disks, so the replica accepts proposals only from four voters on, and a checkpoint is a proposal. The procedure now asks for four.

### A lost request ID after the freeze

A lost ID that is first resent after the freeze is lifted is signed again. I found no safe default.

| Option | Why not |
| --- | --- |
| The duplicate-transaction rule | Its index is lost with the payment, and the SDKs build new bytes for each call anyway. |
| Refuse requests signed before the recovery | The SDKs sign each attempt anew, and an ID carries no time. |
| Void the agents' keys | The same software repeats the ID under its new key. |
| Read the chain | Nodes have no access to it, and a signature that has not been submitted is not there. |

So the admin is told: `unfreeze` and `change sign` print a warning while the business has been frozen since a recovery. Writing its test
showed a gap. The recovery skipped a business that was already frozen, although the lost entries could hold its unfreeze and payments
after that. Its history then showed no recovery, and a pending unfreeze stayed valid. Every business now gets a new version.
