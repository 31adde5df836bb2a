# An independent check of chunked changes, resumed transfers and key epochs

A model that wrote none of these changes ran real processes under faults, and read the diffs. Its verdicts are model-labelled.
**No run violated P1 to P4, no node crashed, and no honest leader was deposed.**

## Runs

The [recorder](../docs/contributing/blackbox.md) ran `mixed` at a quarter of its Solana rate and 15% of its Base rate, with all its races for the
last cent and against restrictions. The machine's load average was 50 to 170 on 32 cores, so the waits are no measurement of speed.

| Run | Commit | Nodes, shards | Faults | Signed: Solana, Base | Large edits | Longest wait, without wallet creation |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `061c912f` | 5, 8 | Schedule A, on the stream | 8,867; 2,775 | | 1.4 s |
| 2 | `061c912f` | 5, 8 | Schedule B | 8,915; 2,795 | | 1.5 s |
| 3 | `061c912f` | 5, 8 | Schedule C, on HTTP/2 | 9,102; 2,975 | | 1.0 s |
| 4 | `061c912f` | 5, 2 | 9 wipes, each followed by 4 kills; 32 downloads resumed | 9,792; 3,222 | 793 | 1.7 s |
| 5 | `061c912f` | 10, 4 | 10 kills and 4 pauses of one or two operators; 2 rollbacks | 5,985; 2,033 | 1,016 | 1.8 s |
| 6 | `061c912f` | 5, 4 | 4 key epochs of 3,000 to 4,000 wallets, with up to 5 faults after each start | 9,761; 3,174 | 272 | 1.6 s |
| 7 | `061c912f` | 5, 4 | 3 key epochs of 13,000 wallets, with up to 16 faults after each start, mostly during the resharing | 8,959; 3,019 | 211 | 16.8 s |
| 8 | `3c1a8914` | 10, 4 | 2 such key epochs | 6,090; 1,998 | 115 | 4.6 s |

- A large edit had 380 to 9,900 payees, and added or removed one in turn. A payment to that payee and a read of the whole policy followed.
- Each key epoch ended with the erasure. In the end, three operators signed for each of 692, 1,138 and 1,119 sampled wallets.
- Runs 7 and 8 stopped two operators while a third was rebuilding, and marked no outage. The checker therefore reported 2,176 and
  148 slow calls. Without the time in which `/readyz` showed fewer than three operators, the longest of these waits was 1.1 s, wallet
  creation aside. That is weaker than the checker's rule, because a stalled cluster is not ready either.
- **The checker knows only epoch 0,** and rejects every later receipt and address proof. Runs 6 to 8 used a temporary patch that accepts
  any manifest of the chain, so they do not show that a proof is of the newest.
- Not run: partitions and power loss during a key epoch or a large edit, damaged segments, a recovery, and dishonest operators.

## Review

| Change | Why it holds |
| --- | --- |
| Chunks | Only the first command of an entry executes them, and it hashes them again. Displacement and expiry use only stored state and log time. |
| Clearing skips a late operator | Only its own missing answers make it late, and it is queried until one is timely. That takes 500 ms on a link that meets the threat model's condition, which allows 1.5 s. |
| A checkpoint supersedes a longer log | Three operators sign its term. No entry of an earlier term can be committed after it. |
| Resumed downloads | The offers and the digest are verified again, and the last chunk must come from a peer. |
| Concurrent index reads | A lookup that was only started has no generation, so the ledger repeats it. |
| Deadline queue | It orders all entries once one may be due, so its layout cannot change the order of expiries. |
| Merged keys | All 32 bytes are compared, an index is below 128, and each item keeps its own weight. |
| Segment repair | Each page is verified against a verified directory before it is kept. |

One suspicion [has since been addressed](bugs/elections/paced-change-counts-against-the-leader.md). A rotation's penalty and the watchdog's `appendTimeout` are both up to 500 ms, so a business might get the leader
of an otherwise idle shard deposed. That needs rotations of over 100 ms each. 2,488 rotations of the largest allowed policies deposed nobody.
