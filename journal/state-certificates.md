# Verification starts from a certified state

## Problem

A recovery, `backup --verify` and an audit [checked every payment](verifying-a-copied-state.md), at 13,600 a second. At 3,000 payments a second the largest
business has 1.3 billion after 39 days, so a recovery would have stopped its shard for 27 hours.

## Options

| Option | Result |
| --- | --- |
| Sign only segment roots, totals and audit heads, and start today's checks from them. | The checks need more than the totals: every policy version, each agent's rotations, sliding windows, and lost charges that a later list refunds. That is a second format of the state, and a fourth statement of the rules. |
| Sign the verifier's own memory. | Each node would have to verify each payment again, at 140 µs. |
| Sign a checkpoint, keep it, and replay the log from it. | Chosen. The ledger is the only statement of the rules, and a new rule needs no change here. The price is a file of the live state's size, and a dependence on the log. |

The certificate extends a checkpoint: the same log command with another tag, the same snapshot, the same stream of records, the same throttle. It has its own digest,
because a checkpoint's covers the index's page encoding and the chunk size, which a verifier could reproduce only by writing the whole index again.

The request index cannot be left out: a missing key is a second signature.

| Option for the index | Result |
| --- | --- |
| Store it with each certificate. | It doubles the largest part of the fast disk. |
| Derive it from the segments. | It reads 145 bytes a payment from the bucket, instead of 17 from the disk. |
| A sum of hashes, updated with each key | A sum of 256 bits falls to the generalized birthday attack. A lattice hash of 2 KiB is safe, at an estimated microsecond for each key on the payment path. Not built. |
| Hash all keys in order at each certificate. | Chosen. Keys are written once and never deleted, so a later index is the certified one plus what the replay writes. |

## Why a source can forge nothing more

Claim: `certified.Verify` accepts only a state that the ledger computes from an honest replica's state and some entries.

1. Three signatures include an honest operator's, which signs only its own replica's state, and only while that is caught up and not halted. The statement names the cluster and the shard.
2. The stored records are loaded only after they match the signed digest.
3. The replay runs the production ledger, which verifies admins' signatures, recorded signatures, recoveries and epochs. The entry version never falls. Whatever entries the source invents, a dishonest leader could have appended them, or the source of a log that starts at index 1. The simulation requires that the old check accepts every such state, so the replay accepts nothing that the old check refuses.
4. The copy's records must equal the result. Both are compared as if every closed segment were evicted, so the catalog is proven too, and an import may take it. The old check proves no catalog, so its import still expands the segments.
5. The replay takes the certified keys from the copy, and hides those that the copy's later events name. That hint is not trusted, and neither is a lookup, which a forged filter can answer falsely. One scan, the one that an import makes too, then requires: the keys that the replay has not written hash to the signed digest; each written key is present with its value; and each lookup had the certified answer. An omitted, added or redirected key breaks one of them.
6. An import reads each segment that its node lacks and checks it against its root, so a withheld or damaged one still skips the copy. A segment that the node's own store already has is only listed, and is left to the scrubber.

| Case | Outcome |
| --- | --- |
| Key epochs, replaced operators | Only signatures under the verifier's newest manifest count. The state's own chain is not asked, because its source could cut that short. Replicas certify again after an epoch. Leaked earlier keys and a departed operator sign nothing. |
| A fork | A certificate proves that a state is one side's, as the old check did. The plan's heads still choose the side. Two dishonest operators and one honest one can certify that one's side, and nothing else. |
| An earlier recovery | The replay applies it, with its three signatures. If it dropped the certified entries, the replay differs or the index is too high. |
| An old certificate with a short log | The copy omits later payments, as it always could. The recovery freezes. |
| Any failure | The old check runs. A certificate never refuses a state, so it cannot block the recovery of a last copy. |
| A dishonest leader or peer | It can cancel certifications, which costs time in a recovery. Requests cause at most eight in an interval. |

The replay is stricter than the old check: no refusal, acknowledgement or total before the certificate can be invented or changed.

## Auditing a range

Only the latest head of a business's chain is stored, and its hashes cannot be followed backwards, so no node can name the head at a range's start. A certified state cannot serve an auditor either:
it holds other businesses. Storing daily heads would have changed the payment path, and covered no earlier release's history.

So the existing attestation signs excerpts too. Each operator hashes the excerpt from its own replica, and signs it with count 0, which no history has. The export holds all changes, because they give
the policies with their signatures, and the range's events with one neighbor on each side. The excerpts must span the history without a gap. Each names the shard's last recovery, so that none from a lost history fits a later one.
During a fork that nobody has noticed, excerpts of both sides could be mixed.

## Measurements

Five processes on six cores and one shared disk, with four shards and one business of 500 Solana wallets. The last 20,000 payments follow the certificate and the previous verified backup,
and are the audited range. The page cache was warm. Each cell has three alternating runs, in seconds. The recovery restores one node's backup and imports it at the other four, of which one is timed.

| | 120,000 payments | 1,200,000 payments | All history, one run of each size |
| --- | --- | --- | --- |
| `backup --verify` | 1.97 to 2.29 | 2.30 to 2.43 | 8.5 and 82.7 |
| `audit export` | 0.56 to 0.60 | 0.64 to 0.75 | 2.3 and 22.1 |
| `audit verify` | 0.95 to 1.05 | 1.05 to 1.12 | 5.4 and 50.9 |
| Recovery: copying the backup | 0.22 to 0.24 | 0.50 to 0.55 | |
| Five reports and three approvals | 0.55 to 0.67 | 0.66 to 0.71 | |
| `apply` at the source | 1.18 to 1.57 | 1.46 to 1.58 | |
| `apply --copy-from` | 1.39 to 1.77 | 2.28 to 2.38 | |
| Start until all are ready | 1.84 to 2.11 | 2.08 to 2.60 | |
| The whole recovery | 5.2 to 6.2 | 7.3 to 7.7 | |

The first import copied its segments one at a time, and took 3.4 to 4.1 s at the larger size. In that series one backup took 3.0 s, and one copy of a backup 2.7 s.
The replay takes about a second for the 20,000 payments. At that rate, four hours of a shard with 480 payments a second would take six minutes.

No payment runs any code of this. To see a certification's side effects, the larger cluster took 2,000 payments a second for 20 s, three times each, alternately:

| `certificate_interval` | p50, ms | p99, ms | CPU of five nodes, s |
| --- | --- | --- | --- |
| 4 h, so none ran | 11.1 to 11.3 | 27 to 29 | 80 to 83 |
| 8 s, or 1,800 times as often | 9.4 to 12.2 | 44 to 51 | 80 to 84 |

So payments are slower while all five replicas hash and write at once, here on shared cores and one disk. At the default that is a few seconds in four hours, until the index is large.

## What still grows

- Each certification and each verification hashes the index. At the 5.8 million keys a second of a checkpoint, 1.6 billion would take five minutes of one core. That was not measured.
- An import copies the index and the segments that its node lacks, and a restore copies the backup.
- A backup links each segment and archive, and a range's export has every change and wallet.
- The replay is serial within a shard, and shards are verified one after another.

## Wrong guesses

- The first test of this counted every record that the verification read, and allowed fewer than one for each old payment. No sound check can pass that, because only reading a key shows that it is there. The test now counts events, lookups and replayed entries, and fails on any read of a segment.
- The state's commits are not synced. A crash just after a certification would have left a state from before the only certificate, so the state is flushed before the file is renamed. For the same reason a backup copies the certificates before it clones the store.
