# Votes on the replicas

This entry has the replica's side of [direct rounds](direct-rounds.md), whose rules it cites, and the leader's tally. Package `core/vote` has the code.

## Problem

Every replica must add up three shares for each payment, store the sum, and release a fast share one sync later, at up to 100,000 payments a second. The sum must then outlive restarts, checkpoints and moves for as long as its round can be voided, which is usually 60 ms and can be a whole outage.

## Where a vote is stored

| Option | Result |
| --- | --- |
| In the host state | Each change rewrites it: an estimated 39 MB/s a node instead of 6.5. |
| In the ledger's state | That is not synced, and must be equal at all operators. |
| A log record of its own, which the replica moves to the host state before the log drops it | The plan. It needs a second stored form, and a handshake with the archiver and with each repair. |
| A list that the log cuts at its oldest live vote | One stuck payment keeps all later votes. |
| **Keyed records in `disk.LogState`** | Chosen |

A write adds or deletes records by key. The catalog already stores each log's `LogState` before any segment is removed, so it keeps the live votes without further code, and so do outlines, quarantined copies and backups. A deletion waits for the next write, which also has a commit index that covers the round's end. So rule 4's order needs no check: both are one atomic record.

A recovery erases no vote. The plan had it do so, but a vote only ever prevents a Void, and a recovery that is begun again needs it.

## One sync

`fork.Releaser` holds an item until a commit index is durable that covers all that the replica has applied. Passing it the fast share after the vote's sync would cost a second one, because the log has moved on by then. So the share becomes an item when the vote is cast, and the vote's write carries that commit index. The share leaves after both the releaser's consent and the sync, if its member is still open.

All votes of one pass share a write, and the node's flush starts its sync together with the log's.

## Cost

`BenchmarkRound` takes a voter from the replies to the vote's deletion, without the disk and the mask share. One run, on a loaded machine:

| Members | Solana, µs | Base, µs | Allocations |
| --- | --- | --- | --- |
| 1 | 2.9 | 3.0 | 4, or 5 on Base |
| 8 | 5.6 | 12.0 | the same |
| 64 | 21 | 81 | the same |

Base's times precede the single buffer for its nonce data. At 30 ms, the voter took about 4% of a node's samples at 5,000 Solana payments a second, and 3% at 10,000. In the second run, on two cores a node with the log in memory, a round's last stage had a mean of 16.5 ms and a p99 of 32, against a one-way delay of 15. The scalar additions stay on the event loop, because a hand-off to a worker would add a pass to every round. Signing and verifying a Void do too: each takes one Ed25519 operation for a whole round, after a failure.

## Choices

| Question | Choice | Reason |
| --- | --- | --- |
| A fast share after a restart | None | It needs the head after the entry. The leader's timeout has passed by then, and it seals the reported sum. |
| A Void from a new voter that has a handover | None for earlier rounds | A handover does not show that its sender was the directly preceding voter, or that it had all votes itself. Only a dishonest leader leaves such a round. With two such moves and that leader silent, the round stays undecided. |
| An answer from a retired replica | Its votes count, but it does not end the wait | It lags, and would deny its successor's votes. |
| Votes in a handover | Inside `Heads` | If a message of their own were lost, the successor would be admitted without them. |
| Reports | Pushed on each change, and the leader asks again | A new leader's tally starts after the followers have seen it. |
| The receipt of a signed payment | Waits in the collector for the `Record` | A request before it finds nothing, and is repeated only after 50 ms, at the cleared level. |

## Wrong guesses

- **The query seemed to have to follow the fork check.** A Void by three then waited for one slow operator three times: in the check, in the query, and for a fourth signature. With one operator down and a leader on a bad link, about 60% of 150 seeds exceeded 2 s. The argument needs only that an operator holds the certificate before it answers. So the query now carries it, and the third wait runs from the `Close`. Together with fewer rounds that name a quiet signer, that left 8 seeds, at up to 2.11 s.
- **The shard seemed to have one place that installs a checkpoint.** The repair of a damaged state has another, where only a standby runs, which has no voter. `Replica.ExportPredecessor` now reads the votes from the log for both.
- **A new kind of record seemed to need no format version,** because an earlier release exits on a later entry. It would first have taken the record for corruption, and quarantined the store.

## Checks

On five processes at 30 ms and 1,700 requests a second, a fifth of them retries, one run of 90 s cut the power of one, two, three and all five nodes, killed all five, and wiped one. Each power loss dropped the unsynced writes. The run signed 114,630 payments, and broke no promise. A second run, of 75 s with 30% of the wallets on Base, added pauses, a partition and a restored disk. It signed 55,828, and broke none either.

Two tests of the offline recovery destroyed their disks within 250 ms of a returned signature, after waiting for all replicas to apply the log. That log had no `Record` yet, so rule 12 held those payments. The tests' wait now begins with a read, which waits for the `Record`.
