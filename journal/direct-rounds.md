# Direct rounds

This entry has the design and its model. [The comment of package `vote`](../internal/core/vote/doc.go) states the twelve rules and the safety argument, and "rule" refers to those.

## Problem

With 30 ms between operators, the headline load has a median of 126 ms and a p99 of 207 on Solana, and 161 and 219 on Base, with nearly half the cores idle ([measurements](limits-on-many-machines.md)). A payment takes three round trips and three syncs in a row, so tuning cannot help.

In one-way delays *d*, from the leader's receipt of a request to its answer:

| | Solana | Base | Syncs in a row |
| --- | --- | --- | --- |
| Ordinary round | 6d | 8d | 3 |
| Direct round | 3d | 4d | 2 |
| Direct round whose signer crashes, after the timeout | 6d | 6d, with a first exchange in stock | 4 |

At d, the signers send their masked shares to all replicas. At 2d, each replica applies the entry and stores the sum, which is its *vote*. At 3d, the leader has four fast shares. No replica knows of the commit before 2d, so under I3 nothing is faster.

A prototype without failure paths had a median of 64 ms instead of 120 at 30 ms, and 143 instead of 242 at 70 ms. [Leading direct rounds](leading-direct-rounds.md) has the product's figures. The prototype's are the best runs, at 760 payments a second on three overloaded cores; at 70 ms the medians ranged over 143 to 201 and 242 to 355. Nothing else here is measured.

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

The first design charged a payment at its entry, as a seal does. A review found flaws 1 to 10, and added a fix for each. Modelling those fixes found flaws 11 to 19, three of them in the fixes. The main repair removes rules: **the entry only pins today's reservation, and the `Record` charges it.** The payment stays in `PhaseSigning`, so reservations, stored objections and receipts already treat it correctly.

| The reviewed design had | The rules have |
| --- | --- |
| An exact refund of every counter, which restores the reservation | No refund. A Void by four clears the pin. |
| A late fourth signature that upgrades a Void by three | Nothing. Such a payment is signed at once. |
| Signers that sign each block's reply, and voters that verify and store those signatures, for an estimated 45 µs a payment | No signatures. One reported vote neither blocks a Void nor is sealed while a Void is possible. |
| Votes in the recovery's reports, and a `Recovery` that decides each round | Nothing. A pinned payment ends as any reservation does. |
| Objections and cancellations that are stored through new phases | No new phase |
| Conditions on a vote for the replay, for `Close` and for certificates | One check at the release, which package `fork` already delays |
| One wait for moves, and another for catching up after a lost disk | One wait, before every promotion |

That first had three costs: the ledger charged a past day, a recovery lost returned signatures, and an invented sum could still fail a payment. The [second review](#second-review) removed the first and the last, and put votes back into the reports for the other.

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
| 6 | A is replaced without a handover during an open round, and two others crash. Only two can sign the Void. | 11: promotions wait |
| 7 | An operator that is no signer reports an invented sum. L seals it, and the payment fails. | 9 |
| 8 | L collects a seal's receipt for the entry, voids, aborts, and collects a refusal's receipt. | 3: no receipt while pinned |
| 9 | After an offline recovery, all replicas are new, so none can void the round. | 12 |
| 10 | The entry charges one day. After a Void by three, another round signs on the next day, beside that day's full cap. | 3, 8: that `Seal` charges its own day |
| 11 | **In the fix of 5.** The entry charges one day, a rival takes the next day's cap, and the exact refund then restores the reservation beside it. All operators are honest. | 3: the reservation never ends |
| 12 | **In the fix of 3,** which let signers compare their clocks with the Void's time. L keeps log time on a past day, where the entry charges that day's unused cap. The direct signers abstain. L then stamps the present, voids by three, and gets the signature beside today's cap. It can repeat that for each day that it has held back. | 3, 8 |
| 13 | The ordinary round that starts with `Close` meets an objection, but the direct round has votes, and must be sealed. | 10: that signer waits for the Void |
| 14 | A dishonest L promotes a moved replica during an open round. It tells a query that it has no vote, although its predecessor has released a share. | 11: the handover carries the votes |
| 15 | A deletes its vote when it applies the `Record`, and a crash loses that commit index. L replaces the `Record` by `Close`, and A signs the Void. | 4 |
| 16 | C has applied the `Record` on one fork, and deleted its vote. It tells a query from the other fork that it has none. | 7: a decided round counts as a vote |
| 17 | Two voters with stalled disks answer the queries, but do not reach L. The three others can neither void nor seal. | 7: heard sums are forwarded |
| 18 | **In the fix of 9.** Three operators void the round, sign another, and lose their disks. The recovery opens a survivor's vote, which is a second signature. | 12 |
| 19 | Two rebuilt learners answer that they may have voted. That blocks the Void, for which their promotions wait. | 11: learners do not answer |

Flaws 16 and 19 arise only in this entry's rules. The search found 16. The others from 11 on were found while writing the rules down, and the search confirms them.

## Wrong guesses

- "Charge at the entry, and never refund" looked simplest. It has flaw 12, and every objection would end as `failed`.
- A pin seemed to break `cap_warnings`, which a charge computes after the answer has left. But only events have that field.
- A single reported vote seemed to have to block a Void by three. It takes two honest voters to open with two dishonest operators, so two reports suffice, and a lone liar is harmless. That change caused flaw 16.
- Three of the first four counterexamples against the rules were errors of the model: a move dropped the certificate, a query overwrote a later certificate, and a signed mask share needed no durable commit index. Today's code does all three correctly, and direct rounds depend on that.
- The first liveness check let a dishonest operator's signature complete a Void, and so could not fail for a blocked query. A defect without a counterexample showed that.

## Second review

A second review read these rules against the ledger, the recovery and the audit, and planted bugs in the model. It found nothing that gives two dishonest operators more than the stated bound. It found ten flaws where the rules meet features that the model had left out, or where its adversary was too weak. Flaws 20 to 28 are cases of `TestEachDefectHasACounterexample`.

| | Counterexample | Repair |
| --- | --- | --- |
| 20 | A payment is pinned before midnight, and its `Record` comes later. Its reservation refuses a payment of the new day for good, although its answer and its charge name the old day. After an outage, the rate's window has the same fault, which the model does not show. | 3: log time waits for undecided rounds, and no past day is charged |
| 21 | A rotation copies the old key's totals, which lack the pinned amount, and the `Record` charges only the old key. The new key exceeds the agent's caps. That needs no fault. | 3: the rotation waits |
| 22 | The agent expires during an outage, and a Void by three follows. The signers object, and the payment fails and counts. Today it is refused, or was sealed. | 3: no pin for an agent with an expiry |
| 23 | A and a liar report. L seals the liar's sum, and A and L go down. | 9: the `Seal` has both |
| 24 | The liar forwards its sum as heard from two others, which L takes for two reports. | 9: a report counts for its sender |
| 25 | One operator is down. Another withholds its signature, and objects unasked after the Void by three, so the payment fails. Today that only refuses it. | 10: the log names who may object |
| 26 | A dishonest leader promotes two moved voters, and seals a wrong sum. They have no vote, and sign the `Failure` of a returned signature. | 11: the handover carries the votes |
| 27 | After three lost disks, a returned signature reads `outcome_unknown`. | 12 |
| 28 | The recovery of a fork may freeze nothing, and then ends no reservation. Its pins stay for ever, or get a second signature if they are voided. | 12: reports list votes |
| 29 | A freeze follows the pin, and a `Seal` follows a Void by three. The audit looks up the policy at `DecidedAt`, and rejects the honest export. Found by reading `checkSealedPayment`. | The record's flag, in the plan |

The repairs delete the charge of a past day, a new voter's special answer to a query, its ban on voting, and the objection to an expired agent. None adds work to a payment without faults.

| Rejected repair | Why not |
| --- | --- |
| For 23, signed replies that only the failure path verifies | Voters would store three shares and three signatures. A dishonest signer can still make an honest vote unprovable. |
| For 25, count an outsider's objection as the Void's fourth signature | A voter could then never object, so the direct `Seal` would have to stay valid after the Void. |
| For 27, open a reported vote at once, or unless the list names another signature | The lost log may have voided the round, and then signed another or refused after an objection. The survivors' disks are the same in all three cases. The search has both counterexamples. |
| For 28, always freeze | A fork under load always leaves a pin, so every recovery would freeze. |
| For 22, pin unless the expiry is within a day | It keeps 3d for most such agents, which now take 5d. But a longer outage would still fail the payment. |
| For 21, no pin for an agent with limits | One line, but all such agents would take 5d. |

These differences from today remain:

- After a recovery that freezes, a returned signature without a surviving `Record` reads `signing` until the reconciliation, as a held seal does today. If the admins do not list it, it ends as `outcome_unknown` and stays counted.
- A signer's objection after a Void by three gives no signature, but `failed` instead of `refused`. A dishonest signer gains nothing, because it can spoil a seal today.
- A dishonest leader that passes midnight before the `Record` moves the charge, and the payment's `day`, to the new day.

**Planted bugs.** Nine of twelve passed the search. Five of them showed gaps in the model:

| Planted bug | Result |
| --- | --- |
| An ordinary `Seal` ignores an edit; an evaluation ignores a freeze | P4 was checked only for early shares. It now covers every signature. |
| A fast share needs no durable commit index | Only a deep scenario had a rival, forks and crashes together. A short one now has. |
| A rival is refused without a cause | No property concerned rivals, which hid flaw 20. One now does, but only for midnight. |
| A recovery forgets every seal | No property concerned what a recovery keeps. One now does, but only for votes. |
| A new voter votes | Harmless, so that clause is deleted. |
| A Void needs no `Close` in the ledger; its applied signature ignores conflicting heads; a `Failure` needs three shares | The first two are implied by other clauses. The last matters only for wrong mask shares, which the model leaves out. |

The fingerprints and the symmetry are sound: no field of the state holds an operator's index. The dishonest operators could neither forward sums nor object, which hid flaws 24 and 25.

**What held,** by reading unless it says otherwise:

- **The mask.** Its input has no R, but the hash and the position fix an honest signer's nonce. An operator's two nodes have different commitments. A direct mask's input is shorter than any ordinary one's, and has another label. Fast shares for different sums are shares of different heads.
- **Base.** The first exchange reveals only commitments, so R stays hidden until the message is fixed, and no signer can change its nonce afterwards.
- **Cancellations and approvals.** `acceptDecision` already ignores them in `PhaseSigning`. A cancellation takes effect only if the reservation later expires.
- **Freezes, suspensions and lower caps after a pin** equal those after a seal, and bind after a Void by four (searched).
- **A Void's signature on another fork** is still true there, because its signer applies only one log.
- **Checkpoints** keep the host state. A replica without the head after the entry does not vote.
- **P5 at 70 ms,** by estimate: 0.5 s for a failover, 12d, a round trip for the fourth signature, and 3d for a request that has waited for log time make 1.1 s. An operator that hangs without being silent adds 0.4 s, provided that the query shares the fork check's list of late operators.

## State counts

Each search is exhaustive, up to the order of the operators and collisions of 64-bit fingerprints. No state breaks a property.

`go test` searches these 37 scenarios, with 4.0 million states, and finds 71 counterexamples and 3 stated limits. That takes 13 to 19 CPU-seconds and 130 MB, and 0.4 s with `-short`. `-race` runs the same small scenarios. `scenarios_test.go` defines them.

| Scenario | States | Scenario | States |
| --- | --- | --- | --- |
| masks | 83,521 | unasked objections | 440 |
| crashes | 188,872 | wrong sums | 153,249 |
| calendar | 132,098 | wrong sums and two moves | 26,522 |
| midnight with three | 1,529 | one dishonest | 41,426 |
| rate | 6,384 | one dishonest and a move | 579,949 |
| rotation | 2,144 | one dishonest and a lost disk | 5,495 |
| expiring agent | 10 | early midnight | 36,378 |
| objections | 5,486 | replaced entries | 2,066 |
| predictions | 1,634 | late log time | 3,255 |
| wrong predictions | 7,906 | late log time with three | 544 |
| lost and restored disk | 145,976 | two dishonest | 187,228 |
| two lost disks | 32,683 | two dishonest and a move | 1,024,996 |
| move | 7,688 | two dishonest and a partition | 66,247 |
| key epoch | 7,667 | forks | 700,085 |
| recovery | 100,305 | forks and crashes | 189,075 |
| recovery and objections | 6,929 | forks with a rival and crashes | 3,034 |
| invented sums | 38,141 | forks of one and a partition | 76,298 |
| invented sums with four | 8,322 | forks of two and a partition | 78,316 |
| invented sums with three | 941 | | |

`-deep` adds 73.2 million states. Each ran once, on one core of a shared machine:

| Scenario | States | CPU, s | Memory, GB |
| --- | --- | --- | --- |
| recovery and crashes | 151,736 | 2 | 0.1 |
| wrong sums and crashes | 467,957 | 2 | 0.1 |
| one dishonest and lagging replicas with a lost disk | 754,804 | 2 | 0.1 |
| forks of one | 1,364,498 | 4 | 0.1 |
| crashes and objections | 4,420,258 | 37 | 0.4 |
| crashes and midnight | 6,974,569 | 61 | 0.6 |
| one dishonest and a restore | 7,867,765 | 25 | 0.7 |
| two dishonest with crashes and a move | 8,605,545 | 42 | 0.8 |
| lagging replicas with a lost and a restored disk | 17,314,973 | 88 | 1.9 |
| forks with every end and crashes | 25,321,127 | 161 | 2.7 |

## Build plan

Paths are relative to `internal/core`. Early shares (rule 2) are built. Everything below belongs to entry version 6, under a new `rule.DirectRounds`, and to peer protocol 12.

### Formats

A `RoundID` is the entry's index with the round's hash. `Members` is a 64-bit set of positions. A `Sum` is `R` and `Masked`, as in a `Seal`.

| Command | Fields | Effect |
| --- | --- | --- |
| `OpenRound`, after its requests | `Hash`, `Signers`, `Seeds`; for each position, the request's ordinal in the entry and `KeyBatch` | Rule 3, for each payment that this request has created, if `LocateKey` accepts its keys. Ordinals must ascend through the whole entry, and no `Hash` may repeat in it, or one Void would fit two rounds. |
| `CloseRound` | `RoundID`, `Members`, `Signers` | Open becomes closed. In any pinned state, `Signers` join those that may object. |
| `VoidRound` | `RoundID`; for each operator, its level, `Members` and signature | A closed member with four signatures loses its pin. With three cleared ones it becomes voided. |
| `SealRound` | `RoundID`; for each member, one to four sums | Valid while undecided. The ledger takes the signers, keys, hash and position from the pin. |
| `RecordBlock` | As today, without `OmitsR` | Also valid while undecided. |
| `Failure`, with a new tag | Also an optional `Sum` for each holder, which its statement covers | `canAnyThreeOpen` tries each, and those of the seal. |
| `Recovery` | Also the reported sums, by `RoundID` and position, at most one for each reporting node | Rule 12 |

The Void's statement is a label, the cluster, the shard, the `RoundID`, the level and `Members`. The mask digest is `SHA-256(label ‖ keys ‖ digest ‖ hash ‖ position)`, with an empty `r`. A fast share's `head` is `SHA-256(head ‖ sum)`. So `crypto/mask` does not change.

| Message | Fields |
| --- | --- |
| `SignRequest` | A flag for a direct round. The signer computes the hash from the request. |
| `SignReply` | Also the `RoundID`. It goes to all voters, who accept it only on that signer's link. |
| `MaskShares` | Also an optional `Sum` in a plain share |
| `VoteQuery` | A query number, and `RoundID`s with `Members`. The leader also sends it, to ask for reports again. |
| `VoteReport` | The query number; for each round, the members that it may have voted for, its own sum or two that it has heard, the signers whose replies it lacks, and any signature of the Void with its level and `Members` |

| Stored record | Fields |
| --- | --- |
| Tagged fields of `record.OpenPayment` | The pin (open, closed or voided), `Hash`, position, `Signers`, the named signers and `Keys`. A direct seal keeps the hash, the position and its further sums, and whether it opens only if listed. |
| A tagged field of `record.Payment` | A flag for a payment that was pinned, and whose `DecidedAt` is not the entry's time. The audit then checks its policies and suspensions at `EvaluatedAt`. |
| Votes, in a log record of their own, in a handover, and in a recovery's report | For each round its `RoundID`, and for each member its position and `Sum` |

Each write appends only the new votes. Before the log drops such a record, the votes that are still needed move to the host state, which checkpoints keep and a recovery erases. Deleting a vote needs no write. The host state alone would not do, because each change rewrites it: at 100,000 payments a second, 65 bytes and 60 ms a vote, and 100 writes a second, that is an estimated 39 MB/s a node instead of 6.5. Not voting is always safe, so a replica bounds its votes.

### Landings

After step 1, the three columns share no file; all wiring in package `shard` belongs to the replica's column. Until step 5 no leader opens a round, so main stays releasable.

**1. Formats.** `logformat/{directround,entry,seal,failure}.go`, `logformat/rule/rule.go`, `peerproto/{votes,signing,message}.go`, with fuzz seeds. Add the accessors `Payment.Pin` and `Ledger.ListUndecidedRounds`.

| | Ledger | Replica | Leader |
| --- | --- | --- | --- |
| **2** | The pin, `OpenRound`, the direct `Record` and `Seal`, and the rotation's wait: `ledger/{directround,apply,seal,opening,reservation,recordbatch,openpayment,rotation,prediction}.go`, `ledger/record`, `ledger/state/payment.go` | Direct masks and the reply to all voters: `signer/{round,frost,signer}.go`. A new package `vote`, a step machine like `fork.Releaser`, with rules 4 and 5. Its storage: `disk`, `replica/hoststate.go`, `fork/state.go`, `../node/storage`. | Choose signers and nonces before the proposal, and open with the leader's own vote: `coordinator/{proposer,earlyround,directround,opening,maskshares}.go`. Reads await undecided rounds as they await seals: `coordinator/readbarrier.go`. Log time and rotations wait too: `coordinator/{timestamp,editgate}.go`. |
| **3** | `CloseRound`, `VoidRound`, rule 8, and the sums of a `Failure`: `ledger/{directround,evaluate,opening,forgedrequest}.go` | Rules 6 and 7 in `vote`, joined in `shard/{votes,messages,maskshares}.go`. Rules 8 and 10 in `signer/{shardsigner,objections,maskshares}.go`. | Timeouts, `Close`, reports, rule 9, and `Abort` after the Void: `coordinator/{void,round,seal,objection,failure,timeout}.go`. Avoid the signers whose replies followers lack. |
| **4** | Rules 11 and 12: `ledger/{keyepoch,listsealed,recovery,reconciliation}.go`, `../operator/recovery`. `ledger/inspect`, `business/audit` and the archive's replay accept pins. | Rule 11: `replica/promotion.go` asks the host before it proposes, `fork/voterhandover.go` carries the votes, and `vote` compares a round's index with its slot's entry in `membership.generations`. | `testing/sim`: the monitor and the reference learn pins and votes, and dishonest operators the new messages. |

**5. Switch it on** for Solana while four voters are responsive, with the simulation tests below, the invariants and the threat model. I3 then allows a fast share for a vote, and I5 checks a pinned payment's policy at its entry. The manual must say that a pin seals a payment.

**6. Base.** The first exchange moves ahead of time in `crypto/dkls/{session,signing,request}.go`, `signer/ecdsa.go` and `coordinator/ecdsa.go`. That can be built beside steps 2 to 4. Base must keep ordinary rounds until then, because of flaw 2.

Traps in the ledger, of which [Pins in the ledger](pins.md#what-the-plan-got-wrong) corrects some:

- `findSigningPayment` expires first, and `applySeal` evaluates a stale payment again and calls `LocateKey`. A pinned payment must skip all that for its direct round, and stay out of `deadlines`. A Void by four puts it back, where it may expire at once.
- `refusePayment` is the one place for rule 8's failure, whose record needs the round's `Signers` for the audit. A forged request must still end as refused and uncharged.
- A pin must not set `Record.Signers`, which gives a receipt. It must set `SealedEvaluation`, and a Void must clear that, or the event loop verifies every `Record` itself.
- `sumDemands` takes an unknown command as one that affects all businesses. List the new ones, or every signer waits for the apply, and a round takes 4d.
- `DescribeSigned` runs on a worker, before the `Record`. It must take the signers and the time from the immutable pin. `DecidedAt` is the entry's time, unless the charge is on a later day or follows a Void.
- `chargePayment` needs that time as an argument. `Spending.Charge` takes none before the wallet's latest charge, so pass it the later of the two.
- `checkRotation` answers 503, which the ledger does not remember. `passGate` holds a rotation as it holds an edit, until the pins have ended. A revocation never waits.
- `applyLostPayment` ends a reserved payment. A list that names a pinned one must get 503 instead.
- `FreezeAll` precedes the `Recovery` in their entry, so `endReservations` must leave undecided payments to it. `getSealID` and `isOwnTransaction` must accept each sum of a seal.
- `ListSealedPayments` must list the payments that were pinned after the fork, or its recovery would not count their signatures. An earlier pin would count twice, and has its votes instead. A zero ID means a dropped request, so use the mask digest. It selects by `DecidedAt`, which can now precede the fork although the `Record` follows it, so select by the event's time.

Traps in the leader and the signer:

- A round has only the members that the leader expects to be pinned. The others get an ordinary round at once.
- It opens none while its oldest uncommitted entry is overdue, so that an outage pins no more payments than it seals today. It opens none in a day's last second either, so that midnight delays no request.
- `getEntryTimestamp` has rule 3's bound, and requests wait as they do for `drainDeadline`.
- A `Record` waits up to `recordDelay`. It must leave at once if a read, a receipt, a promotion, a rotation or log time waits for it. A receipt follows the `Record`, at 7d.
- An early reply with another digest leads to `Close`, because the nonce is used. After the apply it is the leader's own objection, which must be stored, because the `Abort` now waits for the Void.
- `HasExpiredAgent` takes a revoked agent for an expired one, so a signer skips it for a voided payment. Such a payment needs a recent timestamp in the log.
- A promotion must also wait for the leader's unapplied entries.
- The leader waits a round trip for the fourth signature before it uses three, and `fork.Timeout` if it has an objection, which would otherwise end as `failed`. It avoids a signer that objects and withholds its signature, as it avoids a suspect.
- Rule 9's timeout is `fork.Timeout` for an operator that has sent nothing, and three times that for one whose cleared signature is missing.

### Simulation tests

Each needs its rule's guard as a mutant. All end by checking one signature, the totals and the receipts. [Simulating direct rounds](simulating-direct-rounds.md) names the tests.

| Flaw | Script | Expected |
| --- | --- | --- |
| 1 | A dishonest leader lists one request at 64 positions. | The released mask opens one signature. |
| 2 | It repeats a first exchange under one ID. | Signers abstain, and ban nobody. |
| 3 | Hold all replies, stop three nodes, and restart one after 10 minutes. | Signed, and counted once |
| 4 | Hold the `Abort` past the expiry, and retry. | No pin; refused |
| 5 | Kill a signer of the payment that reaches `payments_per_minute`. | Signed |
| 6 | Hold the replies, wipe a node, and stop one other. Stop a second when the promotion is due. | The promotion follows the Void; signed in 2 s |
| 7 | One node is down, a signer abstains, and a non-signer reports a sum. | Void by three; signed |
| 8 | Ask for receipts after the entry, and after the Void with the `Abort`. | Only the refusal gets one. |
| 9, 18 | Void and sign on three nodes, wipe them, recover from a voter, and send an empty list. | `outcome_unknown`, and no second signature |
| 10, 11 | Hold a round across midnight, send a rival for the whole cap, and void by three or by four. | The rival is refused. |
| 12 | A dishonest leader stamps yesterday, then today, and voids by three. | Today's signatures fit one cap. |
| 13 | Delay the fast shares of two voters, and give a signer of the second round a deny rule. | The direct sum is sealed, and nobody objects. |
| 14 | Two dishonest operators promote a running voter's sibling, and ask the third honest one for a cleared signature. | None is sent. |
| 15 | Crash a voter between the `Record` and its commit index's sync, and send it `Close` instead. | It reports its sum. |
| 16 | Give one voter the `Record`, and a non-voter `Close`. | No cleared signature |
| 17 | Stall two voters' disks, and cut their links to the leader. | The direct sum is sealed. |
| 19 | Wipe two nodes during an open round without votes. | Void by three, and then both promotions |
| 20 | Return a signature for the whole cap and the whole rate, hold its `Record` through an outage across midnight, and pay again. | Signed |
| 21 | Hold a round of an agent's whole `total_cap`, rotate its key, and pay with the new key. | Refused, and the audit passes |
| 22 | Stop three nodes after the entry, and restart one after the agent's expiry. | No pin; refused and uncounted |
| 23, 24 | A non-signer reports an invented sum, also as heard from two others. Stop the one voter and the leader after the `Seal`. | Signed |
| 25 | One node is down, a signer abstains, and a non-signer objects without signing the Void. | Signed |
| 26 | After a returned signature, a dishonest leader promotes two siblings and seals a wrong sum. | Its `Failure` has no effect. |
| 27 | Hold the `Record`, wipe three nodes, recover, and list the signature. | The retry returns it, counted once. |
| 28 | Hold the `Record`, and recover a fork without a freeze. | The retry returns the same signature. |
| 29 | Freeze after the pin, void by three, and sign. | The export verifies. |
