package ledger

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// recoverWithoutFreeze is recoverShard for a fork whose dropped side has opened nothing.
func (f *fixture) recoverWithoutFreeze(votes []logformat.SealRound, signers ...cluster.Operator) {
	renumbering := logformat.Renumbering{Operator: 2, Nonce: f.ChooseFreezeNonce(2, time.UnixMilli(f.now))}
	renumbering.Signature = testManifest.SignStatement(newOperator(2).private, renumbering.AppendStatement(nil, f.store.ClusterID, 0))
	recovery := f.signRecovery(logformat.Recovery{Index: f.GetHead().Index + 1, Votes: votes}, signers...)
	f.applyEntry(logformat.EncodeEntry(0, logformat.AppendRecovery(logformat.AppendRenumbering(nil, renumbering), recovery)))
}

// recoverWithVotes reports an invented and the valid sum of each of payments.
func (f *fixture) recoverWithVotes(payments ...*Payment) {
	var recovery logformat.Recovery
	for _, p := range payments {
		recovery.Votes = append(recovery.Votes, newSealRound(p, newInventedSum(1), newDirectSum(p)))
	}
	f.recoverShard(recovery)
}

func newSignedLine(p *Payment, signature []byte) api.LostPayment {
	line := newLostPayment(p.Record.RequestID, p.Record.Intent.Amount)
	line.TransactionID, line.Agent, line.Fee = signature, p.Record.Agent, p.Fee
	return line
}

// Flaws 9, 18 and 27.
func TestRecoveredVoteOpensOnlyIfItsSignatureIsListed(t *testing.T) {
	f := newFixture(t)
	listed, unlisted := f.pinPayment("listed", 100), f.pinPayment("unlisted", 10)
	answer := listed.Pin.DescribeSigned(newDirectSignature(listed))
	f.apply(encodeClose(unlisted))
	f.recoverWithVotes(listed, unlisted)
	expectEqual(t, "seals that a later recovery takes as committed", len(f.ListOpenSeals()), 0)
	f.recoverShard(logformat.Recovery{CommittedSeals: []api.Hash{api.Hash(newDirectSum(unlisted).R)}})
	f.apply(encodeDirectRecord(listed))
	expectEqual(t, "phases", []record.Phase{listed.Phase, unlisted.Phase}, []record.Phase{record.PhaseHeld, record.PhaseHeld})
	f.expect(f.reserve("listed", 100), reconciliationRequired)
	f.expectImportableState()

	firstPart := f.newReconciliation()
	firstPart.HasMore, firstPart.Payments = true, []api.LostPayment{}
	lastPart := f.newReconciliation(newSignedLine(listed, answer.Signature))
	lastPart.Previous = f.expect(f.call(admin1, "POST", "/reconciliations", firstPart), "ok").Reconciliation.ID
	f.expect(f.call(admin1, "POST", "/reconciliations", lastPart), "ok")
	f.expectUnknownOutcome(f.getPayment("unlisted"))
	expectEqual(t, "phase and SealIndex", []any{listed.Phase, listed.SealIndex}, []any{record.PhaseSealed, f.GetHead().Index})
	f.expectImportableState()
	f.apply(encodeDirectRecord(listed))
	f.expect(f.unfreezeBusiness(), "ok")
	expectEqual(t, "retry", f.reserve("listed", 100).Payment, answer)
	f.expectBudget(110, 0)
}

func TestUnlistedVoteCountsOnTheDayOfTheReconciliation(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 1000, 1000)
	f.recoverWithVotes(f.pinPayment("a", 100))
	f.passMidnight()
	f.reconcileAndUnfreeze()
	f.expectBudget(100, 0)
	expectEqual(t, "agent's total", f.getAgentTotal(agent1), 100)
}

func TestListedSignatureOfAnotherRoundCountsOnce(t *testing.T) {
	f := newFixture(t)
	p := f.pinPayment("a", 100)
	f.recoverWithVotes(p)
	f.reconcileAndUnfreeze(newSignedLine(p, newTransactionID("ordinary round")))
	f.expectUnknownOutcome(f.getPayment("a"))
	f.expectBudget(100, 0)
}

func TestListEndsOnlyTheUnlistedSealsOfItsBusiness(t *testing.T) {
	f := newFixture(t)
	p := f.pinPayment("a", 1)
	f.recoverWithVotes(p)
	f.endUnlistedSeals(state.NewBusiness("other", 2))
	expectEqual(t, "phase", p.Phase, record.PhaseHeld)
}

func TestRecoveryEndsAPinWithoutAVote(t *testing.T) {
	f := newFixture(t)
	open, voided := f.pinPayment("open", 1), f.pinPayment("voided", 2)
	f.voidByThree(voided)
	f.recoverWithVotes(voided)
	f.expectUnknownOutcome(f.getPayment("open"))
	f.expectUnknownOutcome(f.getPayment("voided"))
	f.expectPin(open, record.PinNone)
	f.expectBudget(0, 0)
	f.reconcileAndUnfreeze()
	f.expectBudget(3, 0)
}

func TestUncommittedDirectSealOpensOnlyIfItsSignatureIsListed(t *testing.T) {
	f := newFixture(t)
	committed, listed, unlisted := f.pinPayment("committed", 1), f.pinPayment("listed", 2), f.pinPayment("unlisted", 4)
	sealing := encodeSealRound(committed, newInventedSum(1), newDirectSum(committed))
	ids := f.ListOpenSeals(logformat.EncodeEntry(f.now, sealing))
	f.apply(sealing)
	expectEqual(t, "open seals", f.ListOpenSeals(), ids)
	f.apply(append(encodeSealRound(listed, newDirectSum(listed)), encodeSealRound(unlisted, newDirectSum(unlisted))...))
	f.recoverShard(logformat.Recovery{CommittedSeals: ids[1:]})
	expectEqual(t, "phases", []record.Phase{committed.Phase, listed.Phase}, []record.Phase{record.PhaseSealed, record.PhaseHeld})
	f.reconcileAndUnfreeze(newSignedLine(listed, newDirectSignature(listed)))
	expectEqual(t, "phase", listed.Phase, record.PhaseSealed)
	f.expectUnknownOutcome(f.getPayment("unlisted"))
	f.expectBudget(7, 0)
}

// Flaw 28.
func TestRecoveryWithoutAFreezeDecidesEveryRound(t *testing.T) {
	f := newFixture(t)
	voted, unvoted := f.pinPayment("voted", 1), f.pinPayment("unvoted", 2)
	votes := []logformat.SealRound{newSealRound(voted, newDirectSum(voted))}
	f.recoverWithoutFreeze(votes, 1, 2)
	expectEqual(t, "undecided rounds after two signatures", len(f.ListUndecidedRounds()), 2)
	f.recoverWithoutFreeze(votes, 1, 2, 3)
	expectEqual(t, "phase and sums", []any{voted.Phase, voted.Seal.ListSums()}, []any{record.PhaseSealed, votes[0].Members[0].Sums})
	f.expectPin(unvoted, record.PinVoided)
	f.expect(f.finish(Outcome{Open: unvoted, Payment: unvoted.Describe()}), "signed")
	f.expectBudget(3, 0)
}

func TestDroppedSealOfTheSameRoundCountsOnce(t *testing.T) {
	f := newFixture(t)
	same, other := f.pinPayment("same", 100), f.pinPayment("other", 10)
	dropped := []logformat.DroppedSeal{newDroppedSeal("same", 100), newDroppedSeal("other", 10)}
	dropped[0].ID = api.Hash(newDirectSum(same).R)
	f.recoverShard(logformat.Recovery{DroppedSeals: dropped, Votes: []logformat.SealRound{newSealRound(same, newDirectSum(same)), newSealRound(other, newDirectSum(other))}})
	expectEqual(t, "phase", same.Phase, record.PhaseHeld)
	f.expectUnknownOutcome(f.getPayment("other"))
	line := newSignedLine(same, dropped[0].ID[:])
	line.IsDropped = true
	f.reconcileAndUnfreeze(line)
	f.expectUnknownOutcome(f.getPayment("same"))
	f.expectBudget(110, 0)
}

func TestDroppedRetryOfARecoveredVoteKeepsItsBytes(t *testing.T) {
	f := newFixture(t)
	p, fresh, retry := f.pinPayment("a", 1), f.newPayment("w", "fresh", 0, 1), newDroppedSeal("a", 1)
	retry.ID, retry.PayloadHash = api.Hash{}, sha256.Sum256(must(p.Wallet.Chain.DerivePayload(fresh.Transaction)))
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{retry}, Votes: []logformat.SealRound{newSealRound(p, newDirectSum(p))}})
	f.reconcileAndUnfreeze()
	f.expect(f.put(agent1, "other", fresh), "duplicate_transaction")
}

func TestListOfSealedPaymentsHasTheDirectRoundsSinceAnIndex(t *testing.T) {
	f := newFixture(t)
	f.apply(encodeDirectRecord(f.pinPayment("recorded-before", 1)))
	earlier, recorded, sealed := f.pinPayment("pinned-before", 1), f.pinPayment("recorded", 1), f.pinPayment("sealed", 1)
	f.advance(time.Second)
	f.reserve("ordinary", 1)
	index := f.GetHead().Index
	f.advance(time.Second)
	voted := f.pinPayment("voted", 1)
	f.pinPayment("unvoted", 1)
	f.apply(append(encodeDirectRecord(recorded), encodeSealRound(sealed, newInventedSum(1), newDirectSum(sealed))...))
	var votes []logformat.Vote
	for _, p := range []*Payment{earlier, sealed, voted} {
		votes = append(votes, logformat.Vote{Round: p.Pin.GetRound().ID, Sum: newDirectSum(p)})
	}
	actual, expected := map[string]api.Hash{}, map[string]api.Hash{}
	for _, p := range []*Payment{recorded, sealed, voted} {
		expected[p.Record.RequestID] = api.Hash(newDirectSignature(p))
	}
	listed := must(f.ListSealedPayments(index, 10, votes...))
	for _, payment := range listed {
		actual[payment.RequestID] = payment.SealID
	}
	expectEqual(t, "seal IDs", actual, expected)
	expectEqual(t, "time of the pin", slices.MaxFunc(listed, func(a, b SealedPayment) int { return a.SealedAt.Compare(b.SealedAt) }).SealedAt.UnixMilli(), f.now)
}

// The admins compare their records from lost_since on, and a signature is returned before its Record.
func TestLossStartsAtTheOldestRoundThatMayHaveOpened(t *testing.T) {
	for name, prepare := range map[string]func(*fixture, *Payment) []logformat.SealRound{
		"no vote": func(*fixture, *Payment) []logformat.SealRound { return nil },
		"vote": func(_ *fixture, p *Payment) []logformat.SealRound {
			return []logformat.SealRound{newSealRound(p, newDirectSum(p))}
		},
		"uncommitted seal": func(f *fixture, p *Payment) []logformat.SealRound {
			f.apply(encodeSealRound(p, newDirectSum(p)))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.voidByThree(f.pinPayment("voided", 1))
			f.now += 1000
			oldest, expected := f.pinPayment("oldest", 1), f.now
			f.now += 1000
			f.pinPayment("later", 1)
			votes := prepare(f, oldest)
			f.recoverShard(logformat.Recovery{LossTime: uint64(f.now), Votes: votes})
			events, _ := f.readEventsAfter(0)
			i := slices.IndexFunc(events, func(event api.Event) bool { return event.Change != nil && !event.Change.LostSince.IsZero() })
			expectEqual(t, "lost_since", events[i].Change.LostSince.UnixMilli(), expected)
		})
	}
}
