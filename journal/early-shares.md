# Early shares

## The problem

Between regions a payment is mostly waiting. With a one-way delay *d*, a signer had the request at d, learned of its commit at 2d and a sync, and only then computed its share. The leader had the shares at 3d, a delay after it could have used them. On Base, both exchanges of DKLs23 followed the commit too.

A share is masked, and worth nothing until the log seals its round. So a signer need not wait for the commit, if a seal can match only what it has checked. This is the first step of [direct rounds](direct-rounds.md). `core/signer/doc.go` has the rules and the argument.

| | Before | With early shares |
| --- | --- | --- |
| Solana | 6d | 5d |
| Base | 8d | 7d |

## Measurements

Each build ran in turn with the commit before it, with 9,000 wallets (2,000 in the last two rows), 16 clients on streams, and its history checked. Cells give p50/p99 in ms for each run. Five nodes and the generator shared 8 cores of a busy machine, so the tails are noisy.

| Workload | Before | With early shares |
| --- | --- | --- |
| `sustained.json`, 5,000 a second, 30 ms | 166/229, 158/217, 153/228 | 141/215, 135/195, 135/200 |
| `wide-area.json`, 70 ms | 243/640, 253/664, 249/702 | 212/453, 207/410, 218/464 |
| `peak.json` | 19.7/44.8, 25.0/53.6, 21.7/44.9 | 20.1/43.8, 20.0/46.5, 25.9/58.2 |
| `base-sustained.json`, 1,000 a second, 30 ms | 179/244, 173/229, 174/280 | 157/222, 159/218, 161/216 |
| `one-business.json`, 6,000 a second, 30 ms | 126/209, 129/211, 125/195 | 112/223, 111/171, 118/174 |

In one city the gain is within the noise: the stage `sign` fell from 2.4–3.2 ms to 0.6–0.9.

**The serial step.** Offered 30,000 a second, `one-business.json` signed 14,900, 11,800 and 13,100 before, and 14,700, 14,100 and 15,400 with early shares. All six runs were overloaded, and broke only P5. Those 8 cores probably bound the rate before the serial step does, so its limit on a large machine is not measured. `BenchmarkPayments -predict` gives a ledger's serial time for one payment: 5.4, 5.7 and 4.8 µs without the prediction, and 6.2, 6.2 and 7.3 with it. A signer whose entry is committed before it is prepared predicts nothing, so the cost falls when a node is behind.

**In the simulation,** the medians of 30 single payments, in ms, are:

| Round trip | Operators up | Solana | Base | Refusal |
| --- | --- | --- | --- | --- |
| 70 ms | 5 | 233 → 198 | 311 → 275 | 159 → 119 |
| 70 ms | 3 | 276 → 239 | 354 → 317 | 198 → 199 |
| 1 ms | 5 | 14.3 → 13.9 | 17.3 → 16.7 | 11.5 → 8.7 |
| 1 ms | 3 | 15.2 → 14.5 | 18.8 → 18.1 | 12.3 → 12.6 |

**Refusals** gain from another change: each replica signs the root of an entry's refusals unasked. With 90% refusals at 2,000 requests a second and 30 ms, that change alone took the median from 84, 84 and 81 ms to 63, 66 and 64. Three operators still ask, for the fork check.

**Allocations** of the signer, the coordinator and the shard are per block already, and about 15% of a node's bytes. The largest are the nonces and their commitments (3%), and the predictions (1.5%). Reusing the nonces' memory would need copies of them, or a count of their users, which 2% does not justify.

## What the digest covers

The ledger does not verify an agent's signature; only the signers do. A leader can replace an entry for which it has early shares. So the digest must cover all that makes a request authentic, or the shares would fit a forged request with the same intent:

- With another agent's key, the payment would count against that agent's limits.
- With any invalid signature, the leader could spoil the seal, open the right sum for itself, and have the ledger refund the amount as that of a forged request. It could repeat that without limit.

The design named the key, the timestamp and the signature. That is too little: another `valid_until`, one more decimal in the amount, or a space in the body also makes the signature invalid, and earns the same refund. `Request.ExtendDigest` covers each.

| Where the request's part is kept | Result |
| --- | --- |
| In one digest, which the API shows | A final record has no request, so each would grow by a hash. |
| The digest itself, in the open payment | A forged copy of a state could name the digest of an unsealed round, and honest replicas would open that. |
| **A second digest, derived from the stored request** | Chosen. An open payment stores one flag. `approval_digest` stays the statement's digest, and final records do not change. It costs one more SHA-256 of three blocks, outside the serial step. |

Without the flag, a payment that entry versions 1 to 5 evaluated keeps its digest, so its stored seal still opens.

## The prediction

| Option | Result |
| --- | --- |
| Evaluate on the applied state alone, as the prototype did | An honest leader receives shares of payments beyond a cap whenever requests race for it. |
| Wait whenever the business has an unapplied request | A hot wallet or a busy business always has one, and gains nothing. |
| Apply the unapplied entries to a copy of the state | Exact, but every replica applies each entry twice, and needs a ledger that rewinds. |
| **Two bounds** | Chosen |

`evaluate` runs on top of all unapplied requests of the wallet and the business, as if each were allowed and went to the same payee from the same agent. If it allows the request, so will the log. Otherwise it runs again without any reservation. If that still refuses, or needs approvers, the log will reserve nothing to sign, and the signer abstains for that member at once. Between the bounds, the round waits for the apply. There is one `evaluate`: the bounds change the sums that it reads, and restore them.

The second bound matters because a round is a block. About 1% of the standard workloads' requests are refused, so waiting for each refusal would delay a tenth of the blocks of ten.

Each entry keeps its own sums by wallet and business. A prediction adds up those of the unapplied entries, so a truncation needs no undoing. An unapplied edit puts only its wallet in doubt, or its business if it is the business's. The chain's check and the digest come from the entry's preparation, which workers have done already.

A signer does not compare unapplied requests with each other. A retry or a duplicate within one commit's time can get an early share that no seal can name.

The request that completes an approved payment is always in doubt, because that payment can have objections. The leader gives such requests a round of their own, so that they delay no other.

## The leader

**Another early digest** can come from an entry that was replaced, so it is an abstention. But if other signers then signed, a signer that really differs would never be heard. The next round therefore has the same signers, and names the payment by its ID. A signer predicts only an entry of its current leader and term, so honest operators almost never get here.

**Timeouts.** The estimate of a round ran from the leader's apply to the third share, which is now about zero. Rounds that wait for the apply, an objector's among them, would then be hedged. A round of early replies therefore reports what it would have taken after the apply. If an early reply has arrived at the apply, the timeout is half a round trip shorter. Without that, a paused signer cost 87 ms against a healthy 43, and `TestPausedSignerIsHedgedAndThenSkipped` failed.

**Objections.** Early shares wait for no disk, so the timeout no longer covers the jitter of a sync. An objector does wait for one, and a hedge could overtake it sooner than before.

| Option | Result |
| --- | --- |
| Object on the append | That objection has no payment ID, so no replica stores it. It would be lost with the leader's term. |
| Lengthen all timeouts by the voters' sync times | Every stalled signer costs that much more, and a slow sync still loses. |
| **A notice that an objection will follow** | Chosen. The block waits up to 600 ms for that signer, so a slow objector is overtaken less than before. After a notice that has delayed a block without an objection, the leader ignores that operator's notices for a minute. Avoiding it as a signer instead would let an agent provoke such a notice, and so escape its rules. |

## Wrong guesses

- The preparation's time seemed to be the entry's. It was the maximum of the applied time and the entry's own timestamp, which is too early after an unapplied entry with a later one. `PreparedEntry.Follow` carries the running maximum.
- A wallet's first payment seemed predictable. Workers find a new wallet only in the cache or after the next flush, so for a few seconds that payment waits for the apply.
- Two expected failures passed with one delay less, but their bugs remain. `TestSilentLeaderDelaysNoBasePaymentBeyondTheLimitAtLongRoundTrips` now cuts the power one delay earlier, still just before the seal. `TestBacklogOfAClientEndsInTimeAfterADistantOperatorReturns` has a backlog of seven windows instead of six.

## What a review found

| Flaw in the first version | Repair |
| --- | --- |
| A signer had applied neither a payment nor its approval. It took the completing request for a new payment that needs approvers, abstained early, and so never objected. Decisions had seemed only to end reservations. | An unapplied decision puts its request ID in doubt. |
| A round kept only its first notice, so one signer's notice hid another's. | It keeps a set. |
| A signer that sent a notice, and its share after 550 ms, delayed 52 of 100 payments. | Its notices are ignored. |
| After an abstention or a crash the round was dropped, and its block waited all 600 ms. | The round stays until its objectors have replied or disconnected. |
| 2,000 requests that alternated between two large entries held the event loop for 3.3 s, because only the latest prediction was kept. | Each entry is predicted once, and none above 256 KiB. |

## Checks

The simulation's monitor required each share to have a committed evaluation. For an early share it now derives the digest from the requests that clients have signed. At the end of each run it requires a committed evaluation, unless the entry was replaced or the request was a copy. So every run checks that no prediction had another digest or missed a refusal.

Of 1,176 new seeds of the random simulations, with dishonest operators among them, two failed. One found [an older flaw of the edit gates](bugs/admission-and-retries/gates-hold-a-payment-in-turns.md). In seed 800018 of `TestRestrictionsHoldUnderRandomFaults`, a rebuilt node copied only 363 of 389 history segments within the run's last 10 s, at round trips of 74 ms. That one is open.

## For direct rounds

- `ShardSigner.tryEarlyRound` and `decideRound` both call `approveMember` and end in `startRound`. A direct round needs another mask and other recipients in `Round`, and no change to either path.
- `Ledger.PredictReservations` returns the entry's requests in order, without those that it will not sign. Rounds select among them by tag. `OpenRound` has ordinals, so add the ordinal to `Prediction`, and add `OpenRound`, `CloseRound` and `VoidRound` to the commands that `sumDemands` passes. Any command that it does not list puts all later requests in doubt.
- A signer abstains early only for a member that the entry cannot pin, so that costs no Void. The model's rule 2 waits there instead. An objection, an expired agent, a far clock and missing keys all wait for the apply. After the apply, `decideRound` requires `PhaseSigning`, which a pin keeps.
- An objector sends an `ObjectionNotice` on the append. A direct round must not be closed and hedged before that signer's reply either.
- A voter must not treat another digest in a reply with `IsEarly` as a disagreement.
- A round that waits for the apply takes a delay and a sync more, for all its members. `cuvane_early_shares_total` against `cuvane_shares_total` gives their share, which must stay below 1% for the p99 to gain. The remaining causes are edits, caps that are nearly used up, and new wallets.
- The prediction needs the entry's preparation, so a signer's share leaves a worker's pass after the append, and two passes of the event loop.
- `Evaluation.Digest` covers the request. `StatementDigest` is only for the API, and must never enter a mask.
- The leader sends its `SignRequest` before the append. It arrives first, and waits in `ShardSigner.waiting`.
