# A record of direct rounds under faults

**Question.** Do the promises hold on real processes at round trips of 30 ms, where leaders use direct rounds?

**Method.** A model that wrote none of the code extended a harness that imports no package of the product. It records every attempt of every call, and checks the record against P1 to P5 and the manual. The traffic has both chains, retries, conflicts, approvals, policy edits, and caps of wallets, agents, groups and businesses that bind. The checker reported all 29 corruptions of one record.

Random kills rarely hit a short phase. So a build overlay stops the first node that reaches one of 18 places: in the leader, a signer, a voter, or the apply of a Close, a Void or a Seal. The harness then kills, pauses, partitions, wipes or powers off that node, and waits for a second one in the fallback. The overlay also logs the Voids, which have no metric.

Five nodes and the clients shared eight cores, with data in memory. Power losses dropped the unsynced writes of a FUSE file system.

| Run | Fault steps | Signed | Closed | Void by four | Void by three | Direct seals | Longest wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Random kills, pauses and partitions, without the overlay | 38 | 13,228 | 433 | | | 167 | 1.58 |
| Two nodes at chosen phases, twice | 118 | 44,003 | 1,482 | 935 | 522 | 629 | 1.16 |
| Power losses and kills of up to all five | 49 | 26,621 | 746 | 615 | 59 | 289 | 1.72 |
| Wiped, rebooted and restored nodes | 42 | 24,223 | 940 | 696 | 185 | 338 | 1.06 |
| Ten nodes, with 33 drains | 21 | 11,072 | 244 | 196 | 45 | 67 | 1.20 |
| An upgrade from the sixth release, then kills | 19 | 8,590 | 96 | 54 | 42 | 74 | 0.87 |
| 3,200 calls a second on 16 cores, at 10 to 40 ms | 18 | 168,530 | 5,135 | 3,786 | 810 | 2,103 | 1.52 |
| Outages of 33 s, then a key epoch | 20 | 9,471 | 194 | 186 | 4 | 33 | 1.37 |
| Mixed faults after the last fixes, twice | 55 | 15,983 | 498 | 314 | 183 | 198 | 2.13 |

No run broke P1 to P4. In the run with ten nodes, a race in the harness left one node stopped for a minute. Waits count while three operators were up and connected.

**One call was late.** After a power loss of all five, it got 429 as part of the backlog, and waited 1 s. Two nodes failed meanwhile, and the client asked those two first. The [known issues](../docs/known-issues.md) list both a backlog and faults in a row.

**One deviation from the manual.** After a Void by three, a payment keeps its evaluation, so it is signed even after its `valid_until` or an edit. Its `decided_at` shows that later time. The promises count the pin as the seal, but the API's page said that the bytes are not signed from `valid_until`. The page now says what happens. The checker accepts such a payment only if its pin preceded the limit and, with the overlay, a node logged its Void.

**Two operators down,** at 30 ms, in one run of 20 s each:

| Median and p99, ms | Sixth release | Direct rounds enabled |
| --- | --- | --- |
| Solana, 1,500 a second | 135, 265 | 110, 215 |
| Base, 300 a second | 206, 318 | 182, 248 |

**Not judged for P5.** Four runs shared saturated CPUs with other work. One at 3,200 calls a second stayed within 2 s for 48 s, and then waited up to 13.9 s. One with outages of 33 s and a key epoch waited up to 8.7 s. Both kept P1 to P4, as did one with power losses. A fourth never became ready again, and left no record. The table has their repetitions with the same seeds and spare CPU, the first on twice the cores.

## Tests that changed with the planner and direct rounds

| Test | Finding |
| --- | --- |
| A leader with a bad link | Stricter: no late seed of 600, instead of 3 of 150. |
| Queued shards | As strict: it fails if a download does not extend the wait for signers. |
| Two slow leaders in a row | An expected failure, as before. Of 40 seeds, 7 are late with direct rounds and 9 with ordinary ones, by up to 0.4 s. |
| A paused signer | Direct rounds had 87 ms, and ordinary ones 83 ms. Direct rounds now have 82 ms, and take 76. |
| `core/placement` | The earlier numbers of seeds and the 8 s for spreading replicas are back. The balance bound is 1.2 times the optimum instead of 1.4. |

The planner still misses these earlier limits, because it moves less:

- Leaders settle within 26 s instead of 2 s, and the tests allow 34 s.
- In 2 of 20 seeds, one node leads 1.7 and 2.1 times as much as another. The limit was 1.5.
- A large cluster settles within 10 s instead of 4 s, and operators need more than 10 s to share one placement.
- A node gives shards to distant successors at 500 requests a second and shard in the test, instead of 50.
