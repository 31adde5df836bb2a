# Direct rounds

This entry has the design and its model. The product does not run direct rounds yet. [The model's package comment](../internal/testing/model/doc.go) states the twelve rules and the safety argument, and "rule" refers to those.

## Problem

With 30 ms between operators, the headline load has a median of 126 ms and a p99 of 207 on Solana, and 161 and 219 on Base, with nearly half the cores idle ([measurements](limits-on-many-machines.md)). A payment takes three round trips and three syncs in a row, so tuning cannot help.

In one-way delays *d*, from the leader's receipt of a request to its answer:

| | Solana | Base | Syncs in a row |
| --- | --- | --- | --- |
| Ordinary round | 6d | 8d | 3 |
| Direct round | 3d | 4d | 2 |
| Direct round whose signer crashes, after the timeout | 6d | 6d, with a first exchange in stock | 4 |

At d, the signers send their masked shares to all replicas. At 2d, each replica applies the entry and stores the sum, which is its *vote*. At 3d, the leader has four fast shares. No replica knows of the commit before 2d, so under I3 nothing is faster.

A prototype without failure paths had a median of 64 ms instead of 120 at 30 ms, and 143 instead of 242 at 70 ms. Those are the best runs, at 760 payments a second on three overloaded cores; at 70 ms the medians ranged over 143 to 201 and 242 to 355. Nothing else here is measured.

## Rejected options

| Option | Why not |
| --- | --- |
| Mask shares on the append | A dishonest leader collects them, replaces the entry in a new term, and spends the cap again without limit. |
| Nonces shared among all five, bound to a log index | On a fork, two dishonest operators get two responses for one nonce, and so the key. |
| Nonces from pseudorandom secret sharing | R needs another exchange, which is 3d again. |
| Base presignatures, for 3d | Each belongs to one wallet and one set of signers, and R would precede the message. |
| Two sets of signers in a direct round | The votes split, and neither sum gets four. |
| Early shares alone | They save d of the 3d. |
| R in the entry, under today's mask | It works for FROST, but a Base signer reveals its nonce only once the message is fixed. One derivation for both is less code. |
| No `Close`: a replica stores a promise not to vote | It would save 2d after a failure. But a query would need a sync or a new wait after each start, where `Close` gets both from package `fork`. |
| No Void by three | Three operators without a vote could never finish. |
| No query before a Void by three | Two dishonest operators get a second signature on a healthy network. |

## What the model changed

The first design charged a payment at its entry, as a seal does. A review found flaws 1 to 10, and added a fix for each. Modelling those fixes found flaws 11 to 19, three of them in the fixes. The main repair removes rules: **the entry only pins today's reservation, and the `Record` charges it.** The payment stays in `PhaseSigning`, so reservations across midnight, stored objections, receipts and the offline recovery already treat it correctly.

| The reviewed design had | The rules have |
| --- | --- |
| An exact refund of every counter, which restores the reservation | No refund. A Void by four clears the pin. |
| A late fourth signature that upgrades a Void by three | Nothing. Such a payment is signed at once. |
| Signers that sign each block's reply, and voters that verify and store those signatures, for an estimated 45 µs a payment | No signatures. One reported vote neither blocks a Void nor is sealed while a Void is possible. |
| Votes in the recovery's reports, and a `Recovery` that decides each round | Nothing. A pinned payment ends as any reservation does. |
| Objections and cancellations that are stored through new phases | No new phase |
| Conditions on a vote for the replay, for `Close` and for certificates | One check at the release, which package `fork` already delays |
| One wait for moves, and another for catching up after a lost disk | One wait, before every promotion |

That has three costs:

- The ledger must charge a past day, for a `Record` that follows midnight. Until that `Record`, the reservation counts on the new day too, as every reservation does.
- After an offline recovery, a payment whose `Record` no survivor has reads `outcome_unknown`, even if a survivor has its vote. It stays counted, and its request ID is consumed. To keep the signature safely, the recovery would have to hold the seal until the reconciliation (flaw 18).
- A dishonest operator that neither leads nor signs can still fail a payment, but only if the leader seals its invented sum and every voter then goes down. `TestStatedLimitsAreReached` has that case. Signed replies would close it.

As today for a seal, bytes that were pinned just before a long outage can come back signed but expired, and a later freeze does not stop them. That needs a vote or a Void by three.

## Flaws

L leads, and A to E are honest. Each row is a case of `TestEachDefectHasACounterexample`, which prints a shortest trace with `-v`.

| | Counterexample | Rule that prevents it |
| --- | --- | --- |
| 1 | L lists one payment at several positions of a block. Each gets another nonce under the same mask, so one opening gives many signatures. | 1: the position is in the mask |
| 2 | L repeats Base's first exchange under one ID, and gets two values of R under one mask. | 1: each signer contributes to the ID |
| 3 | An outage precedes any vote, and three operators void the round. The payment expires as `failed`, or its signers abstain for ever because the evaluation is old. | 8 |
| 4 | A objects, and the evaluation expires before the `Abort`. The agent's retry gets a direct round without A, and is signed. | 3: only a first evaluation; 10 |
| 5 | A Void refunds the amount but not the rate, and the new evaluation refuses the payment for its own count. | 3: no charge at the entry |
| 6 | A moves to another node during an open round, and two others crash. Only two can sign the Void. | 11: promotions wait |
| 7 | An operator that is no signer reports an invented sum. L seals it, and the payment fails. | 9 |
| 8 | L collects a seal's receipt for the entry, voids, aborts, and collects a refusal's receipt. | 3: no receipt while pinned |
| 9 | After an offline recovery, all replicas are new, so none can void the round. | 12 |
| 10 | The entry charges one day. After a Void by three, another round signs on the next day, beside that day's full cap. | 3, 8: that `Seal` charges its own day |
| 11 | **In the fix of 5.** The entry charges one day, a rival takes the next day's cap, and the exact refund then restores the reservation beside it. All operators are honest. | 3: the reservation never ends |
| 12 | **In the fix of 3,** which let signers compare their clocks with the Void's time. L keeps log time on a past day, where the entry charges that day's unused cap. The direct signers abstain. L then stamps the present, voids by three, and gets the signature beside today's cap. It can repeat that for each day that it has held back. | 3, 8 |
| 13 | The ordinary round that starts with `Close` meets an objection, but the direct round has votes, and must be sealed. | 10: that signer waits for the Void |
| 14 | A dishonest L promotes a moved replica during an open round. It tells a query that it has no vote, although its predecessor has released a share. | 11: it may have voted |
| 15 | A deletes its vote when it applies the `Record`, and a crash loses that commit index. L replaces the `Record` by `Close`, and A signs the Void. | 4 |
| 16 | C has applied the `Record` on one fork, and deleted its vote. It tells a query from the other fork that it has none. | 7: a decided round counts as a vote |
| 17 | Two voters with stalled disks answer the queries, but do not reach L. The three others can neither void nor seal. | 7: heard sums are forwarded |
| 18 | **In the fix of 9.** Three operators void the round, sign another, and lose their disks. The recovery seals a survivor's vote, which is a second signature. | 12 |
| 19 | Two rebuilt learners answer that they may have voted. That blocks the Void, for which their promotions wait. | 11: learners do not answer |

Flaws 16 and 19 arise only in this entry's rules. The search found 16. The others from 11 on were found while writing the rules down, and the search confirms them.

## Wrong guesses

- "Charge at the entry, and never refund" looked simplest. It has flaw 12, and every objection would end as `failed`.
- A pin seemed to break `cap_warnings`, which a charge computes after the answer has left. But only events have that field.
- A single reported vote seemed to have to block a Void by three. It takes two honest voters to open with two dishonest operators, so two reports suffice, and a lone liar is harmless. That change caused flaw 16.
- Three of the first four counterexamples against the rules were errors of the model: a move dropped the certificate, a query overwrote a later certificate, and a signed mask share needed no durable commit index. Today's code does all three correctly, and direct rounds depend on that.
- The first liveness check let a dishonest operator's signature complete a Void, and so could not fail for a blocked query. A defect without a counterexample showed that.

## State counts

Each search is exhaustive, up to the order of the operators and collisions of 64-bit fingerprints. No state breaks a property.

`go test` searches these 27 scenarios, with 3.9 million states, and finds 59 counterexamples and 4 stated limits. That takes about 18 CPU-seconds and 140 MB; with `-short` 0.6 s, and with `-race`, which runs the same small scenarios, 4 s. `scenarios_test.go` defines them.

| Scenario | States | Scenario | States |
| --- | --- | --- | --- |
| masks | 83,521 | wrong sums | 153,249 |
| crashes | 188,872 | one dishonest | 41,426 |
| calendar | 143,386 | one dishonest and a move | 603,320 |
| midnight with three | 1,715 | replaced entries | 2,066 |
| rate | 6,384 | late log time | 1,542 |
| objections | 5,486 | late log time with three | 318 |
| predictions | 1,648 | two dishonest | 187,228 |
| wrong predictions | 7,906 | two dishonest and a move | 1,068,272 |
| lost and restored disk | 145,976 | two dishonest and a partition | 66,247 |
| two lost disks | 32,683 | forks | 700,085 |
| move | 7,804 | forks and crashes | 189,075 |
| key epoch | 7,804 | forks of one and a partition | 76,298 |
| recovery | 93,918 | forks of two and a partition | 78,316 |
| invented sums | 12,975 | | |

`-deep` adds 74.6 million states. Each ran once, on one core of a shared machine:

| Scenario | States | CPU, s | Memory, GB |
| --- | --- | --- | --- |
| wrong sums and crashes | 467,957 | 2 | 0.1 |
| forks of one | 1,364,498 | 6 | 0.2 |
| crashes and objections | 4,420,258 | 44 | 0.4 |
| two dishonest with crashes and a move | 6,902,685 | 39 | 0.6 |
| one dishonest and a restore | 7,867,765 | 33 | 0.7 |
| crashes and midnight | 10,970,494 | 115 | 1.1 |
| lagging replicas with a lost and a restored disk | 17,314,973 | 102 | 1.6 |
| forks with every end and crashes | 25,321,127 | 191 | 2.6 |

## Build plan

Paths are relative to `internal/core`. Early shares (rule 2) come first, and are independent of the rest. Everything below belongs to entry version 6, under a new `rule.DirectRounds`, and to peer protocol 12.

### Formats

A `RoundID` is the entry's index with the round's hash. `Members` is a 64-bit set of positions. A `Sum` is `R` and `Masked`, as in a `Seal`.

| Command | Fields | Effect |
| --- | --- | --- |
| `OpenRound`, after its requests | `Hash`, `Signers`, `Seeds`; for each position, the request's ordinal in the entry and `KeyBatch` | Rule 3, for each payment that this request has created. Ordinals must ascend. |
| `CloseRound` | `RoundID`, `Members` | Open becomes closed. |
| `VoidRound` | `RoundID`; for each operator, its level, `Members` and signature | A closed member with four signatures loses its pin. With three cleared ones it becomes voided. |
| `SealBlock`, with a flag for direct rounds | As today | Valid while undecided. The ledger takes the signers, keys, hash and position from the pin. |
| `RecordBlock` | As today, without `OmitsR` | Also valid while undecided. |
| `Failure`, with a new tag | Also an optional `Sum` for each holder, which its statement covers | `canAnyThreeOpen` tries each. |

The Void's statement is a label, the cluster, the shard, the `RoundID`, the level and `Members`. The mask digest is `SHA-256(label ‖ keys ‖ digest ‖ hash ‖ position)`, with an empty `r`. A fast share's `head` is `SHA-256(head ‖ sum)`. So `crypto/mask` does not change.

| Message | Fields |
| --- | --- |
| `SignRequest` | A flag for a direct round. The signer computes the hash from the request. |
| `SignReply` | Also the `RoundID`. It goes to all voters, who accept it only on that signer's link. |
| `MaskShares` | Also an optional `Sum` in a plain share |
| `VoteQuery` | A query number, and `RoundID`s with `Members`. The leader also sends it, to ask for reports again. |
| `VoteReport` | The query number; for each round, the members that it may have voted for, the sums that it holds or has heard, the signers whose replies it lacks, and any signature of the Void with its level and `Members` |

| Stored record | Fields |
| --- | --- |
| Tagged fields of `record.OpenPayment` | The pin (open, closed or voided), `Hash`, position, `Signers` and `Keys`. A direct `Seal` keeps the hash and the position. |
| Votes, in the host state beside the objections | For each round its `RoundID`, and for each member its position and `Sum` |

The host state survives checkpoints, and a recovery erases it, as votes need. But each change rewrites it, and `IsHostStateDurable` is never true under constant writes, so it needs a count of durable writes. Not voting is always safe, so a replica bounds its votes. Move them to a log record of their own only if the profile of one busy business asks for it.

### Landings

After step 1, the three columns share no file; all wiring in package `shard` belongs to the replica's column. Until step 5 no leader opens a round, so main stays releasable.

**1. Formats.** `logformat/{directround,entry,seal,failure}.go`, `logformat/rule/rule.go`, `peerproto/{votes,signing,message}.go`, with fuzz seeds. Add the accessors `Payment.Pin` and `Ledger.ListUndecidedRounds`.

| | Ledger | Replica | Leader |
| --- | --- | --- | --- |
| **2** | The pin, `OpenRound`, the direct `Record` and `Seal`, and the charge of a past day: `ledger/{directround,apply,seal,opening,reservation,recordbatch,openpayment}.go`, `ledger/record`, `ledger/state/payment.go`, `policy/spending.go` | Direct masks and the reply to all voters: `signer/{round,frost,signer}.go`. A new package `vote`, a step machine like `fork.Releaser`, with rules 4 and 5. Its storage: `replica/hoststate.go`, `fork/state.go`. | Choose signers and nonces before the proposal, and open with the leader's own vote: `coordinator/{proposer,earlyround,directround,opening,maskshares}.go`. Reads await undecided rounds as they await seals: `coordinator/readbarrier.go`. |
| **3** | `CloseRound`, `VoidRound`, rule 8, and the sums of a `Failure`: `ledger/{directround,evaluate,opening,forgedrequest}.go` | Rules 6 and 7 in `vote`, joined in `shard/{votes,messages,maskshares}.go`. Rules 8 and 10 in `signer/{shardsigner,objections,maskshares}.go`. | Timeouts, `Close`, reports, rule 9, and `Abort` after the Void: `coordinator/{void,round,seal,objection,failure,timeout}.go`. Avoid the signers whose replies followers lack. |
| **4** | Rules 11 and 12: `ledger/{keyepoch,listsealed}.go`. `ledger/inspect`, `business/audit` and the archive's replay accept pins. | Rule 11: `replica/promotion.go` asks the host before it proposes, and `vote` compares a round's index with its slot's entry in `membership.generations`. | `testing/sim`: the monitor and the reference learn pins and votes, and dishonest operators the new messages. |

**5. Switch it on** for Solana while four voters are responsive, with the simulation tests below, the invariants and the threat model. I3 then allows a fast share for a vote, I4 charges the entry's day, and I5 checks a pinned payment's policy at its entry.

**6. Base.** The first exchange moves ahead of time in `crypto/dkls/{session,signing,request}.go`, `signer/ecdsa.go` and `coordinator/ecdsa.go`. That can be built beside steps 2 to 4. Base must keep ordinary rounds until then, because of flaw 2.

Traps in today's code:

- `findSigningPayment` expires first, and `applySeal` evaluates a stale payment again. A pinned payment must skip both, and stay out of `deadlines`. A Void by four puts it back, where it may expire at once.
- `refusePayment` is the one place for rule 8's failure. A forged request must still end as refused and uncharged.
- `DescribeSigned` runs on a worker, before the `Record`. It must take the signers and the time from the immutable pin. `DecidedAt` is the entry's time, whether a `Record` or a `Seal` decides the round.
- `DayTotal.Add` and `Spending.Charge` reset their totals for an earlier time. For a past day, add only to the month, if it is the same, and to the windows.
- `ListSealedPayments` must list pinned payments, or a fork's recovery would not count their signatures. A zero ID means a dropped request, so use the mask digest.
- A promotion must also wait for the leader's unapplied entries. Voided payments need a recent timestamp in the log before signers accept them.
- The leader should wait a round trip for the fourth signature before it uses three, and `fork.Timeout` if it has an objection, which would otherwise end as `failed`.

### Simulation tests

Each needs its rule's guard as a mutant. All end by checking one signature, the totals and the receipts.

| Flaw | Script | Expected |
| --- | --- | --- |
| 1 | A dishonest leader lists one request at 64 positions. | The released mask opens one signature. |
| 2 | It repeats a first exchange under one ID. | Signers abstain, and ban nobody. |
| 3 | Hold all replies, stop three nodes, and restart one after 10 minutes. | Signed, and counted once |
| 4 | Hold the `Abort` past the expiry, and retry. | No pin; refused |
| 5 | Kill a signer of the payment that reaches `payments_per_minute`. | Signed |
| 6 | Hold the replies, start a move, and stop two other nodes. | The promotion follows the Void; signed in 2 s |
| 7 | One node is down, a signer abstains, and a non-signer reports a sum. | Void by three; signed |
| 8 | Ask for receipts after the entry, and after the Void with the `Abort`. | Only the refusal gets one. |
| 9, 18 | Void and sign on three nodes, wipe them, and recover from a voter. | `outcome_unknown`, and no second signature |
| 10, 11 | Hold a round across midnight, send a rival for the whole cap, and void by three or by four. | The rival is refused. |
| 12 | A dishonest leader stamps yesterday, then today, and voids by three. | Today's signatures fit one cap. |
| 13 | Delay the fast shares of two voters, and give a signer of the second round a deny rule. | The direct sum is sealed, and nobody objects. |
| 14 | Two dishonest operators promote a voter's sibling, and ask the third honest one for a cleared signature. | None is sent. |
| 15 | Crash a voter between the `Record` and its commit index's sync, and send it `Close` instead. | It reports its sum. |
| 16 | Give one voter the `Record`, and a non-voter `Close`. | No cleared signature |
| 17 | Stall two voters' disks, and cut their links to the leader. | The direct sum is sealed. |
| 19 | Wipe two nodes during an open round without votes. | Void by three, and then both promotions |
