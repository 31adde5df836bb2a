# A review of the cryptography of direct rounds and of the pool on disk

A model that wrote none of the code read it for attacks by up to two operators. This is no outside audit.

## Findings

| Finding | Evidence | Result |
| --- | --- | --- |
| **One follower could have three honest operators banned.** It requests a direct round under the number of the leader's next round. The replies go to all voters, so the leader took them for its own, and sealed shares with another mask. They then fail the check of each share. | `sim.TestFollowerCannotAnswerTheLeadersRoundThroughHonestSigners` | Fixed: only the requester's reply has the number. |
| A start deleted everything in `base-stock`, which an operator may have linked to another disk. | `poolfiles.TestNewProcessDeletesOnlyEarlierFiles` | Fixed: it deletes only `*.stock`. |
| The share cache can outlast the dealings that a recovery has dropped, as [its entry](many-wallets.md#key-shares) says. | `keygen.TestStoredSharesOfReplacedDealingsAreNotUsed` | A known issue. The repair is a hash of the dealings in a generation's state and confirmations. |
| A node can use up two honest nodes' correlations without any payment, because a failed order frees its quota at once. With an open payment, it could before. | Reading | The threat model names it. |

For the first, a comparison of the round's ID at the leader was the other option. A dishonest signer could then still replay the leader's request, and so cause an honest signer's abstention. The model could not show the flaw, because it has no round numbers.

## What held in tests

- **Mask shares.** A computation of ranks covered each coalition of one or two operators, with each honest operator releasing any subset of its plain share and its fast shares for two heads. In all 25,600 cases, the mask is determined only by three plain shares, or by four fast shares of one head, the coalition's included.
- **Stored nonces.** In 5,000 rounds, a coordinator gave the signers different, reordered, used or no nonces, other members and digests, and repeated session IDs. No nonce or correlation was revealed twice, and nobody was banned. `dkls.TestDishonestCoordinatorOfStoredNoncesGetsNoBanAndNoSecondUse` keeps 120 rounds.
- **The pool.** In 300 seeds, a peer sent false inventories, aborts, evictions and requests, replayed messages and named old correlations, beside restored and damaged files, full disks, restarts, bans and key epochs. No value was used twice. `supply.TestDishonestPeerGetsNoCorrelationTwice` keeps two seeds.

Two runs had five real processes, 700 Base payments a second, `base_stock_mib = 4`, and two operators down for about 50 s. A temporary build logged each half of a correlation that a node used.

| | First run | Second run |
| --- | ---: | ---: |
| Payments, all signed, without a ban | 104,930 | 69,899 |
| Files deleted, truncated, changed or swapped | 225 | 528 |
| Of those, read before the end | At least 4 | 14 |
| Files restored | 1,666 | 611 |
| Halves used, none twice | 1,271,476 | 845,908 |

In the first, a node was killed and started beside all 656 of its earlier files, and had deleted them 6 s later. In the second, another file grew by 25 MiB a second on one node's disk of 1,000 MiB, of which 250 are reserved. Its pool had 59 of 414 files left at 264 MiB free, and none at 227.
Files that are restored beside a running process stay until its next start.

## What held by reading

- **Encodings.** The round's hash, the mask digest, a vote's head, the Void's statement and the signed mask share each have their own label, and only self-delimiting fields before the last.
- **One share for each mask.** FROST compares the signer's commitment in the hash with its nonce. On Base the hash has the token and the index, and the reveal has the mask digest. An operator's second node has other nonces.
- **Different nonce points on Base.** A dishonest signer can show two honest ones different points. An ordinary mask then opens only one of their shares, and a direct mask opens both. That is DKLs23's own case, which has no mask and no broadcast.
- **The ledger does not check the round's hash or signers.** The mask digest has the evaluation's digest, which covers the index, so a false hash only releases a mask that hides nothing.
- **A Void names no recovery.** Replaying one needs the hash of a later round, and so an honest signer's commitment from before its restart.

## Changed tests

Of the seven tests that changed with the pool on disk, five are as strict as before. `TestInheritedCorrelationPoolIsUsedOnceAndThenReplaced` had come to check one node instead of five. `TestRepeatedSeedGivesAnotherBatchID` checked only the IDs, although Bob now keeps both batches, and now checks his values too.
