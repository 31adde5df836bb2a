package ledger

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// The flaws that these tests cite are those of journal/direct-rounds.md.

func (f *fixture) passMidnight() {
	f.now = policy.GetNextMidnight(f.now)
	f.apply(nil)
}

func (f *fixture) freezeWallet() {
	f.t.Helper()
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Frozen = true }), "ok")
	f.advance(time.Millisecond)
}

func (f *fixture) setDailyCap(dailyCap api.Amount) {
	f.t.Helper()
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.DailyCap, p.PerPaymentLimit, p.Approvals = dailyCap, dailyCap, nil }), "ok")
}

func TestRecordChargesAPinnedPaymentAtItsEntry(t *testing.T) {
	f := newFixture(t)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 300, DailyCap: 500})
	p := f.applyWithRound(f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "a", unlistedPayee, 100)))
	pin, entryTime := p.Pin, f.now
	answer := pin.DescribeSigned(newDirectSignature(p))
	expectEqual(t, "changed rounds", f.ListChangedRounds(), []*Round{pin.GetRound()})
	expectEqual(t, "undecided rounds", f.ListUndecidedRounds(), []*Round{pin.GetRound()})
	expectEqual(t, "timestamp bound", f.GetTimestampBound(), entryTime+SigningTimeout-1)
	f.expectBudget(0, 100)
	f.advance(time.Second)
	f.freezeWallet()

	f.apply(encodeDirectRecord(p))
	expectEqual(t, "payment", f.expect(f.getPayment("a"), "signed").Payment, answer)
	expectEqual(t, "decided_at", answer.DecidedAt.UnixMilli(), entryTime)
	expectEqual(t, "answer after the pin's end", pin.DescribeSigned(answer.Signature), answer)
	expectEqual(t, "has a verdict", f.hasVerdict("a"), true)
	expectEqual(t, "round", f.FindRound(pin.GetRound().ID), nil)
	expectEqual(t, "timestamp bound", f.GetTimestampBound(), 0)
	f.expectBudget(100, 0)
	f.expectUnlistedBudget(100, 0)
	f.expectImportableState()
	f.apply(nil)
	expectEqual(t, "rounds in memory", len(f.rounds.byID)+len(f.rounds.ordered)+len(f.rounds.changed), 0)
}

func TestOrdinalsCountOnlyPaymentRequests(t *testing.T) {
	f := newFixture(t)
	requests := []*logformat.Request{
		f.signPayment(agent1, "refused", "refused", 501), f.signPayment(agent1, "a", "a", 1), f.signPayment(agent1, "b", "b", 1), f.signPayment(agent1, "c", "c", 1),
	}
	commands := f.AppendRequest(f.AppendRequest(nil, requests[0]), f.sign(admin1, "DELETE", "/wallets/w/payments/refused", nil))
	commands = logformat.AppendRejection(commands, f.signPayment(unauthorized, "rejected", "rejected", 1), api.ProblemForbidden)
	commands = f.AppendRequest(logformat.AppendRequest(f.AppendRequest(commands, requests[1]), requests[2]), requests[3])
	other := newOpenRound(2)
	other.Hash[1] = 1
	f.apply(logformat.AppendOpenRound(append(commands, encodeOpenRound(0, 3, 4, 1)...), other))
	for i, expected := range []string{"0 at 3", "1 at 0", "0 at 1"} {
		pin := f.outcomes[requests[i+1].Signature].Open.Pin
		expectEqual(t, "round and position", fmt.Sprint(pin.GetRound().ID.Hash[1], " at ", pin.GetPosition()), expected)
	}
}

// Flaw 1.
func TestRequestHasOnePosition(t *testing.T) {
	f := newFixture(t)
	request, other := f.signPayment(agent1, "a", "a", 1), newOpenRound(0)
	other.Hash[1] = 1
	f.apply(slices.Concat(f.AppendRequest(f.AppendRequest(nil, request), request), encodeOpenRound(0, 0, 1), logformat.AppendOpenRound(nil, other)))
	expectEqual(t, "round count", len(f.ListRounds()), 1)
	expectEqual(t, "members", f.ListRounds()[0].GetPinned(), 1)
}

func TestMalformedOpenRoundPinsNothing(t *testing.T) {
	f, twoSigners := newFixture(t), newOpenRound(0)
	twoSigners.Signers = cluster.NewOperatorSet(1, 2)
	for i, commands := range [][]byte{
		logformat.AppendOpenRound(f.encodePayment("two-signers", 1), twoSigners),
		append(encodeOpenRound(0), f.encodePayment("later", 1)...),
		encodeOpenRound(0),
	} {
		f.apply(commands)
		expectEqual(t, fmt.Sprint("pins after entry ", i), f.HasPinnedPayments(), false)
	}
	f.apply(slices.Concat(f.encodePayment("first", 1), f.encodePayment("second", 1), encodeOpenRound(0), encodeOpenRound(0, 1)))
	expectEqual(t, "round count with a repeated hash", len(f.ListRounds()), 1)
	expectEqual(t, "members", f.ListRounds()[0].GetPinned(), 1)
}

// Flaw 4.
func TestOnlyAFirstEvaluationThatSignsIsPinned(t *testing.T) {
	f := newFixture(t)
	f.apply(append(f.encodePayment("pending", 300), encodeOpenRound(0)...))
	expectEqual(t, "pins of a pending payment", f.HasPinnedPayments(), false)
	f.expect(f.decide(approver1, "pending", api.DecisionApprove), "approved")
	f.expectPin(f.applyWithRound(f.signPayment(agent1, "pending", "pending", 300)), record.PinNone)

	p := f.pinPayment("objected", 1)
	f.voidByFour(p)
	f.advance(SigningTimeout * time.Millisecond)
	f.expectPin(f.applyWithRound(f.signPayment(agent1, "objected", "fresh", 1)), record.PinNone)

	request, path := f.signPayment(agent1, "approved", "approved", 300), "/wallets/w/payments/approved/approvals"
	commands := f.AppendRequest(f.AppendRequest(nil, request), f.sign(approver1, "POST", path, api.DecisionRequest{Decision: api.DecisionApprove, Intent: request.Intent}))
	f.apply(append(f.AppendRequest(commands, f.signPayment(agent1, "approved", "approved", 300)), encodeOpenRound(0, 1)...))
	f.expect(f.getPayment("approved"), "signing")
	expectEqual(t, "pins of a payment that its first entry approves", f.HasPinnedPayments(), false)
}

func TestEditBetweenARequestAndItsRoundPreventsThePin(t *testing.T) {
	for _, sign := range []func(*fixture) *logformat.Request{
		func(f *fixture) *logformat.Request { return f.sign(admin1, "POST", "/wallets/w/freeze", nil) },
		func(f *fixture) *logformat.Request { return f.signSuspension(platform, true) },
	} {
		f := newFixture(t)
		f.apply(append(f.AppendRequest(f.encodePayment("a", 1), sign(f)), encodeOpenRound(0)...))
		f.expect(f.getPayment("a"), "signing")
		expectEqual(t, "pins", f.HasPinnedPayments(), false)
	}
}

// Flaw 22.
func TestAgentWithAnExpiryGetsNoPin(t *testing.T) {
	f := newFixture(t)
	f.setAgentExpiry(agent1, time.Hour)
	for _, c := range []struct {
		request  *logformat.Request
		isPinned bool
	}{{f.signPayment(agent1, "a", "a", 1), false}, {f.signPayment(agent2, "b", "b", 1), true}, {f.signPayment(agent2, "c", "c", 300), false}} {
		prepared := &PreparedRequest{Request: c.request}
		_, _, err := f.PrecheckPrepared(prepared, f.now)
		expectEqual(t, "MayBePinned", must(prepared.MayBePinned, err), c.isPinned)
		p := f.applyWithRound(c.request)
		expectEqual(t, "is pinned", p != nil && p.Pin != nil, c.isPinned)
	}
}

func TestPinNeedsKeysOfTheEpochInForce(t *testing.T) {
	f, unknown := newEpochFixture(t), newOpenRound(0)
	unknown.Members[0].KeyBatch = 9
	f.apply(logformat.AppendOpenRound(f.encodePayment("unknown", 1), unknown))
	expectEqual(t, "pins with an unknown key batch", f.HasPinnedPayments(), false)
	f.startEpoch("rrrrr")
	p := f.applyWithRound(f.signPayment(agent1, "earlier", "earlier", 1))
	f.expectPin(p, record.PinNone)
	f.expect(f.finish(Outcome{Open: p, Payment: p.Describe()}), "signed")
}

// Flaws 3 and 8.
func TestNothingButItsRoundAffectsAnUndecidedPayment(t *testing.T) {
	for _, pinState := range []record.PinState{record.PinOpen, record.PinClosed} {
		f := newFixture(t)
		p := f.pinPayment("a", 100)
		if pinState == record.PinClosed {
			f.apply(encodeClose(p))
		}
		f.apply(logformat.AppendSeal(nil, newSeal(p)))
		f.advance(5 * time.Minute)
		f.expect(f.reserve("a", 100), "signing")
		f.expect(f.call(admin1, "DELETE", "/wallets/w/payments/a", nil), "signing")
		f.setAgents(agent2)
		f.freezeWallet()
		f.apply(logformat.AppendSeal(nil, newSeal(p)))
		f.expectPin(p, pinState)
		f.expectBudget(0, 100)
		expectEqual(t, "has a verdict", f.hasVerdict("a"), false)
		expectEqual(t, "next expiry", f.GetNextExpiry(), 0)
		f.expectImportableState()
		f.apply(encodeDirectRecord(p))
		f.expect(f.getPayment("a"), "signed")
	}
}

func TestRecordNeedsAnUndecidedOrSealedPayment(t *testing.T) {
	f := newFixture(t)
	byFour, byThree, open := f.pinPayment("four", 1), f.pinPayment("three", 1), f.pinPayment("open", 1)
	early := f.prepareEntries(logformat.EncodeEntry(f.now, slices.Concat(encodeDirectRecord(byFour), encodeDirectRecord(byThree))))[0]
	f.voidByFour(byFour)
	f.voidByThree(byThree)
	expectEqual(t, "evaluation for workers", []*Evaluation{byFour.SealedEvaluation.Load(), byThree.SealedEvaluation.Load()}, []*Evaluation{nil, nil})
	expectEqual(t, "a worker has verified the record", early.commands[0].(*preparedRecord).signature.IsValid, true)
	f.apply(early.data[7:])
	f.expectBudget(0, 3)
	expectEqual(t, "HasForgedRecord", f.HasForgedRecord(), false)
	for _, forged := range []logformat.Record{{}, {Signature: newDirectSum(open).R, OmitsR: true}, {Signature: newDirectSignature(open)[1:]}} {
		forged.Payment = open.ID
		f.apply(logformat.AppendRecord(nil, forged))
		f.expectPin(open, record.PinOpen)
		expectEqual(t, "HasForgedRecord", f.HasForgedRecord(), true)
	}
}

// Flaws 10 to 12 and 20.
func TestPinnedPaymentChargesNoPastDay(t *testing.T) {
	for name, decide := range map[string]func(*fixture, *Payment){
		"record":        func(f *fixture, p *Payment) { f.apply(encodeDirectRecord(p)) },
		"direct seal":   func(f *fixture, p *Payment) { f.apply(encodeSealRound(p, newDirectSum(p))) },
		"void by three": func(f *fixture, p *Payment) { f.voidByThree(p); f.apply(logformat.AppendSeal(nil, newSeal(p))) },
		"abort":         func(f *fixture, p *Payment) { f.voidByThree(p); f.apply(encodeObjection(p, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.setDailyCap(200)
			f.now = policy.GetNextMidnight(f.now) - 1000
			p := f.pinPayment("a", 200)
			expectEqual(t, "timestamp bound", f.GetTimestampBound(), f.now+999)
			f.passMidnight()
			f.expect(f.reserve("rival", 1), "daily_cap_exceeded")
			f.setDailyCap(201)
			f.advance(time.Second)
			decide(f, p)
			expectEqual(t, "day", f.getPayment("a").Payment.Day, policy.FormatDay(f.now))
			f.expectBudget(200, 0)
			f.expect(f.reserve("later", 2), "daily_cap_exceeded")
			f.expectImportableState()
		})
	}
}

// Flaw 20.
func TestLateRecordLeavesTheNextDayAndMinuteFree(t *testing.T) {
	f := newFixture(t)
	f.setDailyCap(200)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.PaymentsPerMinute = new(uint32(1)) }), "ok")
	f.now = policy.GetNextMidnight(f.now) - 40_000
	p := f.pinPayment("a", 200)
	f.now = f.GetTimestampBound()
	f.apply(encodeDirectRecord(p))
	f.now = p.Record.CreatedAt + time.Minute.Milliseconds()
	f.expect(f.reserve("next", 200), "signing")
}

func TestRecordsInAnyOrderKeepTheWindows(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.PaymentsPerMinute = new(uint32(2)) }), "ok")
	first := f.pinPayment("first", 1)
	f.advance(20 * time.Second)
	f.apply(append(encodeDirectRecord(f.pinPayment("second", 1)), encodeDirectRecord(first)...))
	f.advance(45 * time.Second)
	f.reserve("third", 1)
	f.expect(f.reserve("fourth", 1), "rate_limit_exceeded")
}

func TestRefundOfAForgedDirectSealFindsItsWindow(t *testing.T) {
	f := newFixture(t)
	f.now += time.Hour.Milliseconds()
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Rolling24HourCap = new(api.Amount(203)) }), "ok")
	f.expect(f.finish(f.reserve("before", 1)), "signed")
	forged := f.signPayment(agent1, "forged", "forged", 200)
	forged.Signature[40] ^= 1
	p := f.applyWithRound(forged)
	f.advance(10 * time.Minute)
	f.expect(f.finish(f.reserve("between", 2)), "signed")
	f.apply(encodeSealRound(p, newDirectSum(p)))
	f.apply(logformat.AppendFailure(nil, newFailure(*p.Seal, 0)))
	f.expect(f.getPayment("forged"), "signer_disagreement")
	f.expect(f.reserve("rest", 200), "signing")
}

func TestVoidNeedsAClosedMember(t *testing.T) {
	f := newFixture(t)
	f.apply(slices.Concat(f.encodePayment("a", 1), f.encodePayment("b", 1), encodeOpenRound(0, 1)))
	round := f.ListRounds()[0]
	closed, open := round.GetPin(0).GetPayment(), round.GetPin(1).GetPayment()
	f.apply(slices.Concat(encodeClose(closed), f.encodeVoidByFour(open), f.encodeVoidByThree(open)))
	f.expectPin(open, record.PinOpen)
	f.expectPin(closed, record.PinClosed)
	f.voidByThree(open)
	f.apply(append(encodeClose(open), f.encodeVoidByFour(open)...))
	f.expectPin(open, record.PinVoided)
	f.apply(append(encodeSealRound(closed, newDirectSum(closed)), f.encodeVoidByFour(closed)...))
	f.expectPin(closed, record.PinSealed)
}

func TestVoidNeedsFourSignaturesOrThreeClearedOnes(t *testing.T) {
	const applied, cleared = logformat.VoidApplied, logformat.VoidCleared
	f := newFixture(t)
	p := f.pinPayment("a", 1)
	f.apply(encodeClose(p))
	resign := func(edit func(*logformat.VoidSubject)) func(*logformat.VoidRound) {
		return func(v *logformat.VoidRound) {
			subject := f.MakeVoidSubject(v.Round)
			edit(&subject)
			v.Signatures[0] = logformat.SignVoid(testManifest, newOperator(1).private, subject, cleared, 1)
		}
	}
	for name, forge := range map[string]func(*logformat.VoidRound){
		"two signatures":    func(v *logformat.VoidRound) { v.Signatures[0] = logformat.VoidSignature{} },
		"one applied level": func(v *logformat.VoidRound) { v.Signatures[0] = f.signVoid(p, applied).Signatures[0] },
		"a raised level": func(v *logformat.VoidRound) {
			v.Signatures[0].Signature = f.signVoid(p, applied).Signatures[0].Signature
		},
		"a repeated signer": func(v *logformat.VoidRound) { v.Signatures[0], v.Signatures[3] = v.Signatures[1], v.Signatures[1] },
		"other members": func(v *logformat.VoidRound) {
			v.Signatures[0].Signature = logformat.SignVoid(testManifest, newOperator(1).private, f.MakeVoidSubject(v.Round), cleared, 2).Signature
		},
		"another index":   resign(func(s *logformat.VoidSubject) { s.Round.Index++ }),
		"another hash":    resign(func(s *logformat.VoidSubject) { s.Round.Hash[1]++ }),
		"another shard":   resign(func(s *logformat.VoidSubject) { s.Shard++ }),
		"another cluster": resign(func(s *logformat.VoidSubject) { s.ClusterID[0]++ }),
	} {
		void := f.signVoid(p, cleared, cleared, cleared)
		forge(void)
		f.apply(logformat.AppendVoidRound(nil, void))
		expectEqual(t, "pin after a Void with "+name, p.Pin.GetState(), record.PinClosed)
	}
	f.apply(logformat.AppendVoidRound(nil, f.signVoid(p, cleared, logformat.VoidUnsigned, cleared, cleared, applied)))
	f.expectPin(p, record.PinNone)
	f.voidByThree(f.pinPayment("b", 1))
}

// Flaws 5 and 11.
func TestVoidByFourLeavesAnOrdinaryReservation(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.PaymentsPerMinute = new(uint32(4)) }), "ok")
	signed, frozen, late, objected := f.pinPayment("signed", 1), f.pinPayment("frozen", 2), f.pinPayment("late", 4), f.pinPayment("objected", 8)
	f.voidByFour(signed)
	f.expect(f.finish(Outcome{Open: signed, Payment: signed.Describe()}), "signed")
	f.voidByFour(objected)
	expectEqual(t, "has a verdict", f.hasVerdict("objected"), false)
	f.apply(encodeObjection(objected, 5))
	expectEqual(t, "status", f.expect(f.getPayment("objected"), "signer_disagreement").Payment.Status, api.StatusRefused)
	f.freezeWallet()
	f.voidByFour(frozen)
	f.expect(f.finish(Outcome{Open: frozen, Payment: frozen.Describe()}), "wallet_frozen")
	f.advance(time.Minute)
	f.voidByFour(late)
	expectEqual(t, "phase", late.Phase, record.PhaseApproved)
	f.expectBudget(1, 4)
}

// Flaws 3 and 29.
func TestVoidedPaymentIsSealedWhateverThePolicy(t *testing.T) {
	f := newFixture(t)
	p := f.pinPayment("a", 100)
	f.advance(time.Second)
	f.setAgents(agent2)
	f.setAgentExpiry(agent2, time.Hour)
	f.freezeWallet()
	f.expect(f.submit(f.signSuspension(platform, true)), "ok")
	f.voidByThree(p)
	f.advance(5 * time.Minute)
	expectEqual(t, "HasExpiredAgent", HasExpiredAgent(p, f.now), false)
	expectEqual(t, "has a verdict", f.hasVerdict("a"), false)
	expectEqual(t, "timestamp bound", f.GetTimestampBound(), 0)
	f.expectImportableState()
	signed := f.expect(f.finish(Outcome{Open: p, Payment: p.Describe()}), "signed").Payment
	expectEqual(t, "signers and time", []any{signed.Signers, signed.DecidedAt.UnixMilli()}, []any{[]int{1, 3, 4}, f.now})
	f.expectBudget(100, 0)
	f.expectImportableState()
}

func TestAuditOrdersAPinnedPaymentAfterThoseOfLaterVersions(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 100, 100)
	p := f.pinPayment("pinned", 100)
	f.limitAgent(agent1, 300, 300)
	f.expect(f.finish(f.reserve("later", 200)), "signed")
	f.passMidnight()
	f.apply(encodeDirectRecord(p))
	f.expectImportableState()
}

func TestAbortWaitsForTheVoid(t *testing.T) {
	f := newFixture(t)
	p := f.pinPayment("a", 1)
	f.apply(slices.Concat(encodeObjection(p, 1), encodeClose(p), encodeObjection(p, 1)))
	f.expectPin(p, record.PinClosed)
}

// Flaw 25.
func TestOnlyANamedSignerObjectsToAVoidedPayment(t *testing.T) {
	f := newFixture(t)
	p := f.pinPayment("a", 1)
	f.apply(append(encodeClose(p, 1, 2, 4), f.encodeVoidByThree(p)...))
	f.apply(encodeObjection(p, 5))
	f.expectPin(p, record.PinVoided)
	expectEqual(t, "named signers", f.mirror.GetOpenPayment(p.ID).Pin.GetNamedSigners(), cluster.NewOperatorSet(1, 2, 3, 4))
	f.apply(encodeClose(p, 5))
	f.expectPin(p, record.PinVoided)
	f.apply(encodeObjection(p, 5))
	f.expect(f.getPayment("a"), "signer_disagreement")
}

func TestAbortFailsAVoidedPaymentUnlessItIsForged(t *testing.T) {
	f := newFixture(t)
	forged := f.signPayment(agent1, "forged", "forged", 1)
	forged.Signature[40] ^= 1
	for _, p := range []*Payment{f.pinPayment("genuine", 2), f.applyWithRound(forged)} {
		f.voidByThree(p)
		f.advance(time.Second)
		f.apply(encodeObjection(p, 2))
	}
	failed := f.expect(f.getPayment("genuine"), "signer_disagreement").Payment
	expectEqual(t, "status and signers", []any{failed.Status, failed.Signers}, []any{api.StatusFailed, roundSigners.ListNumbers()})
	expectEqual(t, "status", f.expect(f.getPayment("forged"), "signer_disagreement").Payment.Status, api.StatusRefused)
	f.expectBudget(2, 0)
	f.expect(f.put(agent1, "copy", f.newPayment("w", "genuine", 0, 2)), "duplicate_transaction")
	f.expectImportableState()
}

func TestSealRoundNeedsAnUndecidedMember(t *testing.T) {
	f := newFixture(t)
	byFour, byThree := f.pinPayment("four", 1), f.pinPayment("three", 1)
	commands := slices.Concat(encodeSealRound(byFour, newDirectSum(byFour)), encodeSealRound(byThree, newDirectSum(byThree)))
	f.voidByFour(byFour)
	f.voidByThree(byThree)
	f.apply(commands)
	f.expectBudget(0, 2)
}

// Flaw 23.
func TestSealRoundSealsWithAllItsSums(t *testing.T) {
	f := newFixture(t)
	p := f.pinPayment("a", 100)
	sums, answer := []logformat.Sum{newInventedSum(1), newDirectSum(p)}, p.Pin.DescribeSigned(newDirectSignature(p))
	f.advance(time.Second)
	f.apply(append(encodeSealRound(p, sums...), encodeSealRound(p, newInventedSum(2))...))
	f.expectBudget(100, 0)
	expectEqual(t, "SealIndex", p.SealIndex, f.GetHead().Index)
	expectEqual(t, "answer", p.DescribeSigned(answer.Signature), answer)
	expectEqual(t, "pins, and a verdict", []bool{f.HasPinnedPayments(), f.hasVerdict("a")}, []bool{false, true})
	f.expectImportableState()
	for _, sealed := range []*Payment{p, openLedger(f.state, NoObserver{}, 1).GetOpenPayment(p.ID)} {
		expectEqual(t, "sums", sealed.Seal.ListSums(), sums)
		expectEqual(t, "mask digest", sealed.Seal.DeriveMaskDigest(), p.Pin.DeriveMaskDigest())
		f.expectPin(sealed, record.PinSealed)
	}
	f.apply(encodeDirectRecord(p))
	expectEqual(t, "payment", f.getPayment("a").Payment, answer)
	f.expectBudget(100, 0)
}

// Flaws 23 and 26. The mask is zero, and the test knows the wallet's key.
func TestFailureOfADirectSealTriesEverySum(t *testing.T) {
	for _, c := range []struct {
		isSealed, isVoted bool
		expected          string
	}{{true, false, "signing"}, {false, true, "signing"}, {false, false, "bad_share"}} {
		f := newFixture(t)
		f.mirror = nil
		p := f.pinPayment("a", 1)
		f.store.LoadKeyBatch(p.Evaluation.Key.Batch).PublicKeys[p.Evaluation.Key.Index] = unauthorized.key[:]
		signature := ed25519.Sign(unauthorized.private, p.Evaluation.Payload)
		valid, sums := logformat.Sum{R: signature[:32], Masked: [32]byte(signature[32:])}, []logformat.Sum{newInventedSum(1)}
		if c.isSealed {
			sums = append(sums, valid)
		}
		f.apply(encodeSealRound(p, sums...))
		failure := newFailure(*p.Seal, 0)
		if failure.Votes[3] = newInventedSum(2); c.isVoted {
			failure.Votes[3] = valid
		}
		failure.Signatures[3] = logformat.SignMaskShareAndVote(testManifest, newOperator(4).private, p.Seal, failure.Shares[3], failure.Votes[3])
		withoutVote := *failure
		withoutVote.Votes[3] = logformat.Sum{}
		f.apply(logformat.AppendFailure(nil, &withoutVote))
		f.expect(f.getPayment("a"), "signing")
		f.apply(logformat.AppendFailure(nil, failure))
		f.expect(f.getPayment("a"), c.expected)
		f.expectBudget(1, 0)
	}
}

// Flaw 21.
func TestRotationWaitsForThePinsOfItsKeys(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "other")
	f.limitAgent(agent1, 200, 200)
	p, unrelated := f.pinPayment("a", 200), f.applyWithRound(f.signPayment(agent2, "b", "b", 1))
	rotate := func(oldAgent, newAgent actor, wallet string) *logformat.Request {
		return f.sign(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: oldAgent.key, NewKey: &newAgent.key, Wallets: []string{wallet}})
	}
	f.expect(f.submit(rotate(agent1, unauthorized, "other")), "ok")
	request := rotate(agent1, unauthorized, "w")
	for _, step := range [][]byte{nil, append(encodeClose(p), f.encodeVoidByThree(p)...)} {
		f.apply(step)
		_, isAnswered, err := f.Precheck(request, f.now)
		expectEqual(t, "is answered, and waits", []bool{must(isAnswered, err), f.IsWaitingForPins(request)}, []bool{false, true})
		f.expect(f.submit(request), "unavailable")
	}
	f.expect(f.finish(Outcome{Open: p, Payment: p.Describe()}), "signed")
	f.expect(f.submit(rotate(agent1, agent2, "w")), "unavailable")
	f.expect(f.submit(request), "ok")
	f.expect(f.pay(unauthorized, "beyond", 0, 1), "agent_total_cap_exceeded")
	f.expectPin(unrelated, record.PinOpen)
	f.expectImportableState()
}

func TestRevocationDoesNotWaitForAPin(t *testing.T) {
	f := newFixture(t)
	p := f.pinPayment("a", 1)
	f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}}), "ok")
	f.voidByFour(p)
	f.expect(f.getPayment("a"), "agent_revoked")
}

func TestListThatNamesAPinnedPaymentWaits(t *testing.T) {
	f := newFixture(t)
	p := f.pinPayment("a", 1)
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.expect(f.reconcile(newLostPayment("a", 1)), "unavailable")
	f.expect(f.reconcile(newLostPayment("other", 1)), "ok")
	f.apply(encodeDirectRecord(p))
	f.expect(f.reconcile(newLostPayment("a", 1)), "ok")
	f.expect(f.getPayment("a"), "signed")
}

func TestEpochSwitchWaitsForUndecidedRounds(t *testing.T) {
	f, successor := newFixture(t), draftSuccessor(newFirstEpoch(), "rrrrr")
	p := f.pinPayment("a", 1)
	f.apply(encodeProposal(successor, f.now))
	expectEqual(t, "AllowsDirectRounds without a certificate", f.AllowsDirectRounds(), true)
	f.apply(encodeCertifiedProposal(successor))
	expectEqual(t, "AllowsDirectRounds", f.AllowsDirectRounds(), false)
	_, statement := f.GetSelectedSuccessor()
	command := logformat.AppendSwitchEpoch(nil, newSwitch(successor, statement, 1, 2, 3))
	f.apply(slices.Concat(command, encodeClose(p), command))
	expectEqual(t, "key epoch", f.GetManifest().Epoch, 0)
	f.apply(append(f.encodeVoidByThree(p), command...))
	f.expectPin(p, record.PinVoided)
	expectEqual(t, "key epoch, and AllowsDirectRounds", []any{f.GetManifest().Epoch, f.AllowsDirectRounds()}, []any{api.KeyEpoch(1), true})
}

func TestCommandsOfDirectRoundsLeavePredictionsCertain(t *testing.T) {
	f := newPredictingFixture(t)
	a, b := f.pinPayment("a", 1), f.pinPayment("b", 1)
	entries := f.prepareEntries(
		logformat.EncodeEntry(f.now, slices.Concat(encodeClose(a), f.encodeVoidByFour(a), encodeSealRound(b, newDirectSum(b)))),
		logformat.EncodeEntry(f.now, append(f.encodePayment("c", 1), encodeOpenRound(0)...)))
	predictions, isPredictable := f.PredictReservations(entries)
	expectEqual(t, "is certain", isPredictable && len(predictions) == 1 && !predictions[0].IsInDoubt, true)
}

func TestRecoveryRefusesAForgedPin(t *testing.T) {
	seal := func(f *fixture, p *Payment) { f.apply(encodeSealRound(p, newDirectSum(p))) }
	for _, c := range []struct {
		expected string
		forge    func(f *fixture, p, other *Payment)
	}{
		{"were not in force", func(_ *fixture, p, _ *Payment) { p.Record.PolicyVersion.Wallet = 1 }},
		{"needs approval", func(_ *fixture, p, _ *Payment) { p.Record.ApprovalsRequired = 1 }},
		{"evaluated again", func(_ *fixture, p, _ *Payment) { p.Record.CreatedAt-- }},
		{"conflicts with another", func(_ *fixture, p, other *Payment) { p.Pin = other.Pin }},
		{"signers of its pin", func(f *fixture, p, _ *Payment) { seal(f, p); p.Record.Signers = cluster.NewOperatorSet(3, 4, 5) }},
		{"time of its charge", func(f *fixture, p, _ *Payment) { seal(f, p); p.Pin.ChargeTime-- }},
		{"time of its charge", func(f *fixture, p, _ *Payment) { seal(f, p); p.Pin.ChargeTime++ }},
	} {
		f := newFixture(t)
		f.mirror = nil
		f.setDailyCap(200)
		f.advance(time.Second)
		f.apply(slices.Concat(f.encodePayment("a", 1), f.encodePayment("b", 1), encodeOpenRound(0, 1)))
		c.forge(f, f.ListOpenPayments()[0], f.ListOpenPayments()[1])
		f.check(f.Flush())
		if err := checkDerivedState(f.Ledger); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("the error is %v, expected one with %q", err, c.expected)
		}
	}
}
