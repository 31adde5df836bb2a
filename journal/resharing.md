# Resharing, seeds and retirement

## Problem

Key files leak and operators leave, and the only remedy was a new cluster with new addresses. A
[chain of manifests](manifest-chain.md) lets the operators' keys change. This entry covers the rest of the ledger's side:
giving every wallet new shares and every shard new mask seeds, under load, without any moment at which a crash or two
dishonest operators could lose a key.

The plan: each of three holders deals its share times its Lagrange coefficient; replicas compare the summed constant terms
with the public keys; three acceptances add the new batch to a wallet, and five remove the others. Only its cryptography had
been prototyped.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Refresh by adding sharings of zero? | It is cheaper, and needs no sources. But dealings stay in the log, so two new key files give each zero polynomial, and with it two old shares. One other old file completes the key. | Resharing. `TestTwoOldAndTwoNewKeyFilesGiveNoKey` decrypts real dealings with each of the 100 pairs of pairs, and shows by rank that no linear combination is the key. Three files of one epoch give it. |
| Where is a wallet's list of batches? | In each wallet: two writes for each wallet and attempt, and a format change on the payment path. | In its *origin*, the batch that generated it. All wallets of an origin move together, so a resharing writes no wallet. |
| How does the switch restart unfinished key generation? | Visiting all batches: up to 31,000 reads for each shard with a million single wallets, in one entry. An index cannot be scanned during `Apply`, which may not flush. | Loading an unfinished batch of an earlier epoch gives its restarted form. The switch writes two keys. |
| How is the retirement detected? | An index of unfinished origins would have to be written at the switch. | One counter: all batch IDs, minus those of resharings and seeds. |
| The format of a seed dealing | The plan had hashes of contributions to a dealer's six sets, which needs its own verification and complaints. | An ordinary dealing of ten keys, whose share is the whole constant term for a set's members and zero for the others. It differs in two `if` statements, and wastes 1.3 kB on unused coefficients. |
| Pacing | For each shard: one business can hold all wallets, so a shard's part of the rate is 32 times too low for it. For each leader: five leaders give five times the load on every replica. | For each node, counting every resharing that it applies. |

## Flaws in the plan

| Flaw | Consequence | Decision |
| --- | --- | --- |
| A node answers any forwarded dealing whose shares are wrong with a complaint, which publishes the decryption secret. The prototype's seed dealings had the same labels as key dealings. | One peer forwards an honest seed dealing as a dealing of keys, and reads each recipient's seeds from its complaint. | The purpose is part of every label (`TestSeedDealingIsNoDealingOfKeys`). |
| Nothing ordered seeds before resharing. | A leader reshares first. Five acceptances remove the old batch, and the wallet cannot sign. | `Reshare` has no effect until the epoch has usable seeds. |
| "Final keys are reshared", but a wallet gets its address with the third confirmation, and an old batch takes none after the switch. | Such a wallet would never become usable. | The third acceptance of its resharing assigns the address. |
| A resharing's Merkle tree spans businesses. | An address proof would hold the hash of another business's name, wallet ID and address, which can be guessed. | Each leaf is paired with a salt. Verifiers see one more sibling. |
| Seed batches were to be removed like resharings, once all their acceptors have accepted a later one. | A dealer that cheats two recipients, and accepts only its own batch, keeps it for ever. As the leader it then seals what only it can open. | Seeds are replaceable, so as many acceptances of a later batch suffice. |
| A complainant could still accept. | Its own proof shows that acceptance to be false, and it could be the fifth. | It is refused. |
| Attempts were unbounded. | A leader could grow a wallet's list, and a faulty dealer among the only three would fill the log. | A `Reshare` needs every earlier attempt to have failed, and removes those without three acceptances. The leader waits up to 32 s before it uses a faulty dealer again. |
| A resharing can have the root, and after a recovery also the context, of another. | The keyring would return the wrong shares. | It caches by the hash of the dealings. |
| An epoch can start before the previous one retires. | Five acceptances of new seeds would remove the seeds of wallets that are not reshared yet. | Earlier epochs' seeds stay until the retirement. |
| The nonce of `FreezeAll` is stored by slot. | A departing operator signs the highest one, and its successor can never apply a recovery. | The switch lowers it. Resetting it to zero would let each newcomer use up another eighth of the sequence numbers. |
| Shard 0 was to take only a proposal. | Restored from an older backup after 24 hours, it could never select the certified successor. | It takes a certificate too. |

A test with a restart at every step found one more: for a batch without confirmations, the leader took the newcomer as a
dealer as readily as an operator that had merely been absent, and lost a second. Newcomers now rank last.

## Not built

- `abandoned_wallets` has no effect. A wallet that no three operators hold prevents the retirement, which is safe.
- Followers do not replace a leader that proposes no resharing. It could also withhold its acceptances.
