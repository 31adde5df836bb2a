// Package vote states the protocol of direct rounds. It implements a replica's part in them, and the leader's tally of those
// that do not open in time. Package testing/model searches the rules, and journal/direct-rounds.md has their reasons.
//
// An ordinary round takes five one-way delays: the log reserves the payment while three signers answer, the log seals their
// sum, and replicas release the mask. A direct round takes three, or four on Base. The request's own entry names the round,
// the signers send their masked shares to all five replicas, and four replicas' disks take the place of the Seal.
// A sum is R with the three masked shares added up. Items, their levels, certificates and the fork check are those of package fork.
//
// # Rules
//
//  1. Round. With four holders of the mask seeds up, the leader adds a round to an entry with requests: the signers, the keys, the members in
//     order, and a hash of those and of the signers' nonce commitments. A member's mask derives from its digest, that hash and
//     its position, and not from R. A signer answers only if the hash covers its unused commitment at that position, and
//     sends the share to all voters. On Base the commitment is the ID of DKLs23's first exchange, which runs ahead of time, with the index of
//     one nonce in it. That ID hashes fresh randomness of each signer. A signer fixes the wallet, the message and the mask before it reveals its
//     nonce, and compares them with the other signers' before its share.
//  2. Early share. A signer may answer on the append, after all of today's checks. It evaluates on its applied state, at the latest
//     appended timestamp, and counts the unapplied payments of the business. It waits for the apply instead if it would refuse or
//     object, or if another unapplied call concerns the business. The digest also covers the agent's signed request.
//     It abstains once an ordinary reservation would have expired by its clock, because a pin does not.
//  3. Pin. The ledger pins a member's reservation to the round if the entry makes it at its request ID's first evaluation, it is no withdrawal
//     and needs no approval, its agent has no expiry, and the round's keys are of the epoch in force. The round is then open. It is undecided
//     until a Record, a Seal of its sums, or a Void. Meanwhile no edit, expiry, Abort or other round affects the payment, and it has no receipt.
//     That Record or Seal charges it, whatever the policy is by then: at the entry's time or, on a later day, at the current time.
//     The leader's timestamps pass neither midnight nor the signing timeout of an undecided round, and requests and ordinary Seals wait for that.
//     A rotation to a new key has no effect while the old key has a pinned payment, and is repeated.
//  4. Vote. A replica votes by storing the sum. Its own ledger must have the round open, and all three shares must
//     carry that ledger's digest. It keeps the vote until a durable commit index covers the payment's end.
//  5. Release. Once the vote is durable, the replica's fast share is an item of the applied level. It is bound to the head after
//     the entry and to the sum. When package fork lets it leave, the round must still be open. Four open the signature.
//  6. Void by four. After a timeout, a quiet signer, an objection or an election, a leader without a vote appends Close, which ends the open state.
//     Close names the signers of the only ordinary round before the Void, who answer once they have applied it. A replica that has applied
//     Close reports its sum to the leader or, without a vote, signs the Void, as an item of the applied level.
//     Four signatures remove the pin, and leave an ordinary reservation.
//  7. Void by three. Three signatures suffice if each is an item of the cleared level, for which its signer has also queried
//     the other four operators, with the certificate of its fork check. It waits for them as that check does, and signs unless two may have voted.
//     Otherwise it reports those two sums to the leader. A replica answers from memory, but not during its replay. It may have voted if it
//     has a vote, synced or not, or if it has applied the round's index and the round is not undecided in its ledger.
//  8. After a Void by three, the reservation stays pinned, and keeps its bytes and its evaluation. An ordinary Seal charges it
//     at that Seal's time, whatever the policy is by then. An Abort fails it, with its amount counted, unless the request is forged.
//     Its signers compare their clocks with their log's time instead of the evaluation's. A further Close names any other signers.
//  9. Seal. A leader with a vote seals that sum if the fast shares are late. Otherwise it seals all sums of two operators' reports.
//     It seals a single report only once two other operators are silent, or have missed the timeout for signing the Void.
//     A report counts for its sender alone, whoever has voted for its sums. It also has a sum whose last share arrived after the Close.
//     The Seal opens as any other, but the leader tries each of its sums. A signed mask share also names its sender's sum, which the leader
//     tries too, and a Failure is valid only if none of all those opens.
//  10. Objection. An objection is stored and sent as today, and allows no further round: the leader voids, and then aborts.
//     To a pinned payment, only a signer that the round or a Close names can object.
//     A signer of an ordinary round holds its objection back while the direct round is undecided.
//  11. New voters. The leader proposes a promotion only while no round is undecided, and opens none while a promotion or a key epoch
//     waits. The ledger switches its epoch only while no round is undecided. A move's handover carries the votes. The old voter votes no more once it
//     has sent that, and answers queries until it is deleted. The new one stores the votes before it releases or answers anything.
//     A voter without a handover signs no Void of a round from before its promotion. A learner answers no query.
//  12. Offline recovery. Each report lists its replica's votes. The Recovery seals each undecided payment with all reported sums, or voids it
//     by three if there is none. If it freezes, a voided payment ends as every reservation does, and every such Seal, or direct Seal that is not
//     known to be committed, is held. It opens only if the admins' list names its signature, and otherwise ends with an unknown outcome.
//
// For the promises, a payment is sealed from its pin until a Void by four, and its votes are its seal's copies on the disks.
//
// # Safety
//
// One mask hides at most one signature: a round has an honest signer, whose nonce the hash and the position determine, and which
// uses it once. That mask opens only for a reservation in the applied log of honest replicas, under the digest that
// three signers approved. So every edit that was acknowledged before the request binds it, and no prediction matters (P1, P4).
// An honest signer that objects gives no share. Other signers object only when the round is void, so no objection competes with votes.
//
// An honest replica never both releases a fast share and signs the Void. If it releases first, its vote is on its disk. If it signs
// first, Close is within its durable commit index, and the round is never open for it again.
//
// Four fast shares and four signatures have three operators in common. One of those is honest, so a round that is void by four
// never opens, on any network. Four and three have two in common, which suffices against one operator that is dishonest, or whose
// disk was restored unnoticed. Against two, one honest operator has signed, and the other two have released. If they answer its query in
// time, each had voted before it answered, or else its share became due while it held a certificate for Close, and so
// waited until the round was closed. So that signer has heard of two votes, and has not signed (P3).
//
// A pinned amount is reserved from the entry until it is charged, and nothing is ever refunded (P2). No past day is charged. Under
// honest leaders, the Record is on the day of the entry, so the payment counts only on the day that its answer names.
//
// Fast shares and signatures of a Void are items, so the argument of package fork covers them.
//
// One bound is weaker than today's. Two dishonest operators can open the round with two honest ones, and void it with the third
// if that is cut off. The request then has a second signature on one log, and so four instead of three on three forks, and no replica halts.
// By rule 8, both are of the same bytes, the amount counts, and the payment is not refused. The bound on caps is unchanged.
//
// # Liveness
//
// Take any three honest voters. By rule 11, each was a voter when an undecided round opened. If one has a vote, the leader seals that. If two
// others answer with votes, it gets their sums. Otherwise all three sign the Void, and sign the payment in an ordinary round. A returned
// signature has its sum on four disks, so only the first case can follow it.
//
// A dishonest operator that neither leads nor signs fails no payment. It can invent a sum, but one report blocks no Void, and one of
// two reports has an honest operator's sum. A single report is sealed only where any other round would need its sender.
//
// A returned signature has a vote at one of any two survivors. Their disks do not show whether a lost log has opened that round or voided
// it, so rule 12 lets the admins' list decide, and never opens a signature that did not exist.
//
// # The code
//
// The types of this package are step machines on the shard's event loop.
//
//	voter.go    the Voter and its ballots, one for each round
//	cast.go     rules 4 and 5: the vote and its fast share
//	combine.go  the sum of three shares
//	void.go     rules 6 and 7: reports, queries and the signatures of a Void
//	record.go   the stored votes, and rule 11's handover
//	tally.go    the leader's collection of reports
//	decision.go the leader's part of rules 6, 7 and 9
//
// The other rules are in these packages:
//
//	ledger      rules 3, 8 and 12: directround.go, pinwait.go and pinrecovery.go
//	signer      rules 1, 2 and 10: directround.go and earlyshares.go
//	coordinator the leader's part of rules 1, 3, 9 and 11 in directround.go and timestamp.go, and of rules 6, 8 and 10 in void.go
//
// The code is stricter than the rules in two places, and looser in one:
//
//   - A restarted replica releases no fast share of a stored vote. It reports the vote, and the leader seals that.
//   - A new voter signs no Void of a round from before its promotion, even after a handover. An honest leader leaves no such round.
//   - A vote is deleted with the pin, which ends before the payment only after a Void. The round is then neither closed nor sealed
//     again, and a query hears that the replica may have voted.
//
// Between a key epoch's activation and its switch, the fork check reaches the departed operator, and a query does not. It counts
// as cut off, in the weaker bound for two dishonest operators. An honest leader opens no round then.
package vote
