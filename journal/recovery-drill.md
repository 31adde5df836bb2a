# An independent drill and review of recoveries

A model that wrote none of the recovery code followed the manual on real processes, and then read the code.

## The drill

Five nodes with two shards had round trips of 30 ms, and signed in direct rounds. The business had an admin quorum of 2, a withdrawal delay, daily and monthly caps, and three groups. Ten wallets on each chain had one kind of cap each: daily, monthly, rolling, by payee, by agent, for unlisted payees, or a group's. The nodes were killed at 300 payments a second. In most runs the two survivors had been paused for 0.4 to 1.5 s, so that they lacked signed payments.

The clients' record supplied the list. After the unfreeze they repeated every request ID with fresh bytes, and then paid against each cap. The check counts the distinct signatures in their record.

| Source | Mistakes and faults | Listed payments | Group caps left, of 300 |
| --- | --- | --- | --- |
| Two live copies, without a certificate | | 426 | 185 |
| Two backups, with certificates | `inspect`, `apply` and the list repeated, an edit after the list, the platform's confirmation last | 353 | 207 |
| A quarantined store, in a cluster that the sixth release had created | | 13 | 22 |
| The shorter of two copies, by `--source` | Nodes started before `inspect`, and `apply` killed at growing delays | 464 | 217 |
| The same, with certificates and `--known-groups` | The dropped copy had a later certificate. Backups were verified afterwards. | 409 | 0 |
| An archived log, with and without a certificate | A second loss between the list and the unfreeze | 111, 133 | 98, 104 |
| A store that the sixth release had quarantined, after a loss under that release | `apply` killed 21 times | 105 | No groups |
| A quarantined store with a certificate, and `--known-groups` | Another certificate damaged, and `apply` killed 21 times | 90 | 1 |
| An archived log with segments and 40,000 earlier payments, and `--known-groups` | | 133 | 0 |

No run exceeded a cap, or gave a request ID a second signature. Every wallet's cap was reached to within 2 of 150 payments, which had been open at the loss. The last column is the price of counting a line without `groups` in every group.

The drill did not cover buckets, a fork by a dishonest operator, or a key epoch.

## An intact replica was reported as damaged

In the first run `inspect` left out one survivor's log, because its index file ended early. `inspect` opens a store through symbolic links, and replaces a link by a copy before it writes. The catalog saver does that in the background, and the copy was made in place, so a reader saw an empty file. A recovery then continued without that replica's entries and votes.

The copy is now renamed into place. On the data of one killed node, 3 of 150 inspections failed before, and none of 150 afterwards.

## One node could remove the offsets

The command computed the offsets from one node's history. A node that invents a list of an earlier release with the same lines makes the command subtract them. The admins then sign lines that count against no cap. It could as well hide a group or a wallet, or claim that a correction was in effect already. In entry version 5 the ledger had counted, so this was new.

| Option | Result |
| --- | --- |
| Ask three nodes, and compare the plans. | All reads go to the leader. |
| Export a range and verify it. | It verifies every admin's signature again, and an old head passes. |
| Attest only the changes since the recovery. | A wallet's policy at the recovery can be of any age. |
| Attest all changes as excerpts, and derive the wallets and policies from them. | Chosen. Only addresses, which have proofs, and what the ledger checks still come from one node. |

An attestation proved only a prefix, so a node could hide the latest list. The last excerpt now has a nonce, and an operator signs it only if no change follows.

The command then depends on every old segment with a change. `--trust-one-node` keeps the earlier reads for a shard that has lost one.

| One more line, three alternating runs | One node | Attested |
| --- | --- | --- |
| A new business, on a busy machine | 0.43 to 0.46 s | 0.44 to 0.45 s |
| After 100,000 lines, on a busy machine | 4.9 to 6.0 s | 4.4 to 5.5 s |
| After 30,000 edits, on six idle cores | 9.2 to 9.5 s | 4.3 s |

The round trip was 30 ms. With pages of 100 changes and 8 attestations at once, the last row took 19 s. These businesses had no recovery, so the first column read all their changes too. After a recovery it skips most earlier edits, and the attested history does not.

## What the review did not break

- **A forgery behind a certificate.** The digest hides only records of closed segments, and their roots cover every stored key of the hidden range. A lookup that lies about the index changes the digest or the count of matches. No forgery was found by reading.
- **A stolen admin key.** No list deletes a request ID. An offset that saturates a total leaves it saturated, so its withdrawal resets nothing. A quorum can withdraw earlier offsets without the withdrawal delay, which frees at most the lost amounts.

## What stays open

An edit that is repeated only after the unfreeze no longer recounts a lost payment, so that cap can be exceeded. Version 5 followed a removed payee until midnight, and refused `agent_limits` while a line lacked its agent. The ledger cannot tell such an edit from a new one, and until it is made the cap does not bind at all. Following it would return the guesses to consensus, so it is a [known issue](../docs/known-issues.md).
