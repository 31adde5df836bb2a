# Switching to the next key epoch

## Problem

The [chain of manifests](manifest-chain.md) and [resharing](resharing.md) existed, but no node could leave epoch 0. The switch has
to change the keys of links, heads and promotions, and remove an operator, while fork protection keeps its guarantee and payments continue.

The plan: attest the selected successor at the cleared level; open a second set of links under the new keys; keep signing heads with
the old key until `Switch`, and then drop all old heads; make `Switch` a membership change that the ledger applies too. A model had
checked it for forks that precede the attested entry.

## The plan opens two logs

The model omitted a fork *between* the attested entry P and `Switch`. The attestations of P are valid on both sides. One side
clears a seal under the old keys. The other applies `Switch`, drops the first side's certificate because it is of the old epoch,
and clears its own seal.

| Option | Result |
| --- | --- |
| Keep old heads for ever | One dishonest operator and one leaked old key, such as the departed operator's, halt every replica. |
| Attest `Switch` too | It moves the same gap by one entry. |
| **Change the heads' key at P** | Heads past such a fork are all of the new epoch, so the switch drops none. |

So a node signs heads with the newest key that it has activated, and applying P activates it. Shard 0 selects before a certificate
exists, so it gets a second `ProposeEpoch` with the certificate, like every other shard. The comment of package `fork` has the argument.

`TestEachVariantOfTheSwitchOpensTwoLogs` runs real `Releaser`s on random forks, with the fewest links that the guarantee allows:

| Rules | First seed that opens two logs |
| --- | ---: |
| The departed operator is disconnected at the activation | 6 |
| Heads change their key at the switch (the plan) | 34; 16 of 600, all with the fork after P |
| Old heads are dropped once the index is cleared | 58 |
| The newcomer is admitted by heads | 178 |
| As built | None of 1,000 |

It has no restarts, siblings or second switch. The simulation has those, but only one adversary: copies of honest nodes.

## Links

| Option | Result |
| --- | --- |
| A set of links for each epoch | Every table that is keyed by node ID, from Raft to the nonce pool, would need an epoch. |
| Reconnect at the activation | Three round trips without a status count as silence, which lets a replica clear without that peer. Every shard also elects a leader. |
| Keep the old links until all local shards have switched | A lagging replica cannot hear a newcomer that leads, and so never switches. |
| **Prove the new key on the open connection** | The new key signs the TLS exporter. Raft sees no break. The signer sees a reconnect, so no nonce crosses epochs. |

A departed operator's connection stays open beside its successor's, and carries only heads until the node's replicas have switched.
It loses its vote at the activation, not at each shard's switch: the switch needs three continuing operators anyway, and a hostile
leader then cannot delay it. At first it was never taken for silent, because its slot's statuses are the newcomer's. Each clearing then waited
400 ms if it was down. Its silence now has a counter of its own.

A node that missed an epoch gets one certificate in each handshake, before any authentication. TLS therefore accepts unknown keys,
and a stranger receives the node's announcement.

## Membership

A replica with a damaged state votes without a ledger, and a recovery's source computes its membership without applying entries. So
the membership cannot follow the ledger, and an entry whose effect depended on the node's stored chain would not be deterministic.
`changeKeyEpoch` carries all certificates, and the membership stores the five keys. A dishonest leader can append it before the
switch. That only lets the newcomer vote earlier, by joint consensus; it still releases nothing.

## Other flaws

| Flaw | Found by | Decision |
| --- | --- | --- |
| A certificate disconnects every node without its new key file, and the approvals only show that three had theirs up to a day earlier. | Reading | An operator attests only while it has that file. |
| Shard 0, restored from a backup, can select another proposal than the activated one. Its operators would attest both. | Reading | An activated node attests no bare proposal, and a certificate supersedes one. |
| An operator that replaces itself puts the new file beside a running node, which would become the newcomer with its predecessor's replicas. | Reading | A process never changes its holder. `joining-epoch` does the same for a `data_dir`. |
| Online backups omitted that file, so a newcomer could not restore its own. | `TestRecoveriesAfterALostKeyFile` | They include it. |
| The newcomer waited five minutes for a voter on a node number that only its predecessor had. | Reading | A status omits departed voters. |
| The configured address of a slot stays the departed machine's. | Reading | After a failure, a replaced slot is dialed at its announced address. |
| A leaked key could announce the highest sequence number. | Reading | The epoch orders announcements first. |
| An obsolete link was closed between two frames. A thief that never completed a frame kept receiving, and locked the real node out. | Rereading; `TestObsoleteKeysCannotConnect` | A separate goroutine closes it. |
| A follower that applied selection and switch in one pass kept its proposal, and deposed a leader every 2.7 s. | `TestRandomFaultsAcrossEpochs`, seed 94 | A proposal ends with its predecessor. A follower also rejects a leader only if three others respond. |
| Honest replicas diverged. A worker verified a Base record with the key of a generation that the switch had restarted: the batch was evicted, and its new keys not yet flushed. A complaint discards keys likewise. | The same, seed 2306 at 6e2ff26 | Workers use only final batches, whose keys never change. Otherwise `Apply` verifies the record. |
| A wallet that is created just after the switch cannot pay until the epoch's seeds are final. A new leader dropped their third acceptance, which was resent after 1.5 s. | The same, seed 5317 at 0c684ae | The backoff restarts with each leader. The wallet still waits for the seeds. |

## Measurements

Five nodes and two generators on eight cores of a machine with a load average of 50 to 140; 40,000 wallets, and 3,000 payments a second on
each chain for 36 s. The departed node kept running.

| Run | Start to retirement | Shed of 220,000 | Longest wait | Checker |
| --- | ---: | ---: | ---: | --- |
| Replacement | 22 s | 2,504 | 1.78 s | No violation |
| Refresh | 23 s | 1,644 | 2.28 s | 20 waits over 2 s |

The replacement shed only Base calls, in its first seconds: the activation discards the stock, and refilling needs the newcomer. The refresh
shed Solana calls during the resharing, which kept its full rate on saturated cores.

Seed 2639 of `TestRandomFaultsAcrossEpochs`, at 6e2ff26, had calls wait 2.06 s after an outage. The first guess was the wait for the departed
operator, but removing that gave 2.11 s, and not starting the epoch at all 2.02 s. With three operators 70 ms apart, a backlog of 500 calls
on one business takes that long to drain. The switch adds about 0.3 s to it.

About 1,300 seeds of that test gave two other waits under 2.01 s, which nobody has traced (2362 at 6e2ff26, 5027 at 0c684ae). In seed 5223,
a newcomer needed more than the test's 10 s to copy 361 history segments. About 3,000 runs with twins or power losses had no failure.
After the last fix, about 130 seeds that all had Base wallets gave no divergence, and one more untraced wait, of 2.07 s.

## Open

[Stalled epochs](stalled-epochs.md) has the uncertified selection and the two certificates.

- If two dishonest operators attest a proposal that removes an honest one, and then stop, the shards have two voters, until a recovery with the newcomer switches them. The plan
  would have kept the departed operator until the switch, and had the same problem right after it.
- `approve` checks the wallets once. One that is created afterwards with only three holders, the departing operator among them, is not listed.
- A client that has learned the certificate rejects a node's receipts until that node has activated too, which takes one message.
- An operator's nodes without a replica of shard 0 are checked for the new key file only by `approve`.

## The steps in each shard

The log holds all progress, so the next leader continues after any crash. Three operators suffice up to step 4.

| Step | Command | Effect |
| --- | --- | --- |
| 0 | `ProposeEpoch`, in shard 0 | The first one with three continuing operators' signed readiness selects the successor. Any three operators attest it, which makes the certificate. A node that sees that *activates*: it stores the certificate, passes it on, and proves its new key on each link. It then exchanges only heads with a departed operator, and nothing once its shards have switched. |
| 1 | `ProposeEpoch` with the certificate | Followers replace a leader that omits step 0, 1 or 2 for 2 s. |
| 2 | `SwitchEpoch` | Three continuing operators have attested that entry. From here on, operators' statements and platform requests need the new keys. Key generation that is not final starts again. A membership change follows, after which a newcomer can become a voter. |
| 3 | `DealSeeds` | The first three operators that deal give new mask seeds, and each recipient accepts or proves a fault. |
| 4 | `Reshare` | Three holders deal new shares of up to 64 keys, with the same addresses. The third acceptance makes them usable, and the fifth removes the earlier ones. After a proven fault or 1 s without a dealing, the leader tries other dealers. |
| 5 | | Once the seeds and every earlier wallet have five acceptances, the earlier epochs are *retired*. |

A payment uses the shares with the most holders, among those that three available operators have. A node reshares at most
2,000 keys a second, or 500 while it is busy. A wallet that is
created after step 2 cannot pay before step 3 has three acceptances.
