# An independent check with power loss, upgrades and recoveries

A model that wrote none of the product listed the promises from the documentation, and checked the clients' records against them.
Its verdicts are model-labelled. **No run violated P1 to P4, and no node crashed. P5 was missed.**

## Promises

| Promise | Checked by |
| --- | --- |
| P1 to P5; the caps of unlisted payees and agents; suspensions and denials | The existing [rules](../docs/contributing/blackbox.md) |
| An agent's totals follow its key through rotations. A replaced key and a removed reader get 403, and a reader changes nothing. | The operations `rotation` and `reader` |
| Each manifest has one certified successor, proofs are of one epoch, and addresses outlast epochs. | The checker's own verification of certificates |
| Signatures outlast an upgrade, an eviction, lost segments and the erasure of old keys. | The schedules `upgrade`, `eviction`, `resharing` and `replacement` |
| After a recovery, new payments get 409. After the reconciliation no request ID has a second signature, and caps include lost payments. | A temporary operation and action |

Not checked: dishonest operators, withdrawals, passkeys, webhooks, fee caps, buckets, and a recovery from a copy or with platform restrictions.

## Runs

32 fault runs and four recoveries, at several commits from `19144f6a` on. The recoveries reconciled 1,411 lost payments of 54 businesses.
One more run ended early because its schedule waited for a departed node, and two recoveries because the script omitted a field.
*Contention* is the time that a run's threads waited for a core, divided by the time that they ran.

| Schedule | Longest wait on shared cores, contention 4 to 20 | Alone on eight cores, contention about 1 |
| --- | --- | --- |
| `resharing` | 4.5, 3.8 s | 0.9 s |
| `replacement` | 3.2, 5.0 s | 0.6 s |
| `upgrade` | 5.6, 5.5 s | 0.6 s, shortened |
| `eviction` | 33, 8.7 s | **6.2 s**, shortened; contention not recorded |
| `A` | 1.0, 11.8 s | Not run |
| `B` | 53, 23 s | **2.1** and 1.5 s, in two halves with the Base background |
| `C`, `midnight`, `ten-nodes` | 1.4, 1.4, 1.5 s | Not run |

The first runs of `A` and `B` did not record their contention. Ten random schedules of four epochs each, at contentions from 0.7 to 6.3, had
longest waits of 3.7 and 2.2 s, and eight below 2 s. A short run with write caches had 1.0 s.

| Miss | Trace |
| --- | --- |
| 3.7 s in a random schedule | [A newcomer was ready without its shares](bugs/key-epochs/newcomer-ready-without-shares.md). Fixed. |
| 2.2 s in another | The final reads, while the whole run got under one core. |
| 2.1 s in `B`, three calls | The backlog of a 5 s outage, with the cores full. The recorder's own delay reached 1.4 s. |
| 6.2 s in `eviction`, 4,613 calls | Nearly all follow the two power losses of all five, at 1,750 Solana payments a second on two shards. After the first, each leader signed 300 to 650 a second for 4.5 s, in rounds of up to 1 s, and shed the rest. Whether cold nodes on full cores or the leader's window limited that is not established. **Open.** 46 more calls waited up to 2.3 s at a partition. |

## Faults of the test itself

- `limit_disk` did not count writes, because the FUSE server calls `Writev` first. All runs but the last short one had that weaker limit.
- `power_loss` kept completed direct writes, which the log uses, and the boot ID. The boot ID now changes. `--write-caches` also restores a
  random half of the blocks that were not flushed. One replacement and one recovery ran with it, and passed.
- A first rule required equal certificates on all nodes. Their bytes can differ for one manifest, so it compares the manifests.
- A later copy of a rejected request has no `reason`, which the checker took for a wrong rejection.

## The last pass

Eight schedules ran on b8532517, three at a time on 16 otherwise idle cores, with seed 1799523738. None violated P1 to P4, and the recovery reconciled 361 payments.

| Schedule | Longest wait, s |
| --- | --- |
| `resharing`, `replacement`, `upgrade`, `B`, random faults across epochs | 1.3, 1.7, 1.1, 1.9, 1.1 |
| `A` | 2.3, for three calls, while threads waited for a core 5.7 times as long as they ran |
| `eviction` | 8.5, for 7,656 calls around the two power losses of all five. The cause is still open. |
