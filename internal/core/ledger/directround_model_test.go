package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// modelPin is the part of a modelPayment for direct rounds.
type modelPin struct {
	// pin is record.PinNone once the payment is charged.
	pin          record.PinState
	namedSigners cluster.OperatorSet
}

func (p *modelPayment) isUndecided() bool {
	return p.pin == record.PinOpen || p.pin == record.PinClosed
}

// charge gives p the time sealedAt, or the current one if that is on an earlier day.
func (m *model) charge(p *modelPayment, sealedAt int64, state string) {
	if p.sealedAt = sealedAt; !m.isSealedToday(p) {
		p.sealedAt = m.now
	}
	p.state, p.pin, p.countedAt = state, record.PinNone, p.sealedAt
	for _, q := range m.payments {
		if q.request.Wallet == p.request.Wallet {
			p.countedAt = max(p.countedAt, q.countedAt)
		}
	}
}

func (m *model) applyOpenRound(hash byte, ordinals []uint32) {
	if m.roundHashes[hash] {
		return
	}
	for _, ordinal := range ordinals {
		p := m.created[ordinal]
		if p != nil && p.state == "signing" && p.evaluationCount == 1 && p.pin == record.PinNone && p.version == m.getVersion(p.request.Wallet) {
			p.pin, p.namedSigners, m.roundHashes[hash] = record.PinOpen, roundSigners, true
		}
	}
}

func (m *model) applyVoid(p *modelPayment, result record.PinState) {
	if p.pin == record.PinClosed {
		p.pin = result
		m.setWalletPolicy(p.request.Wallet, m.wallets[p.request.Wallet])
		m.setTime(m.now)
	}
}

func (m *model) applyAbort(p *modelPayment, objector cluster.Operator, evaluationCount int) {
	switch {
	case p.state != "signing" || p.evaluationCount != evaluationCount:
	case p.pin == record.PinNone:
		p.state = "signer_disagreement"
	case p.pin == record.PinVoided && p.namedSigners.Contains(objector):
		m.charge(p, m.now, "signer_disagreement")
	}
}

// addOpenRound names the entry's requests in any order, repeatedly, and beyond the last.
func (s *simulation) addOpenRound() {
	var ordinals []uint32
	for range 1 + s.random.IntN(5) {
		ordinals = append(ordinals, s.random.Uint32N(s.putCount+1))
	}
	round := newOpenRound(ordinals...)
	round.Hash[0] = byte(s.random.IntN(2))
	s.commands = logformat.AppendOpenRound(s.commands, round)
	s.steps = append(s.steps, func() { s.model.applyOpenRound(round.Hash[0], ordinals) })
}

// addRoundCommand adds any command about a pinned payment, as a dishonest leader may.
func (s *simulation) addRoundCommand(p *modelPayment, open *Payment) {
	m, operator, evaluationCount := &s.model, cluster.Operator(1+s.random.IntN(cluster.OperatorCount)), p.evaluationCount
	add := func(command []byte, step func()) {
		s.commands, s.steps = append(s.commands, command...), append(s.steps, step)
	}
	switch s.random.IntN(12) {
	case 0, 1, 2:
		add(encodeClose(open, operator), func() {
			if p.pin != record.PinNone {
				p.pin, p.namedSigners = max(p.pin, record.PinClosed), p.namedSigners.With(operator)
			}
		})
	case 3, 4:
		add(s.encodeVoidByFour(open), func() { m.applyVoid(p, record.PinNone) })
	case 5, 6:
		add(s.encodeVoidByThree(open), func() { m.applyVoid(p, record.PinVoided) })
	case 7:
		add(logformat.AppendVoidRound(nil, s.signVoid(open, logformat.VoidCleared, logformat.VoidApplied, logformat.VoidCleared)), func() {})
	case 8:
		add(encodeSealRound(open, newDirectSum(open), newInventedSum(1)), func() {
			if p.isUndecided() {
				m.charge(p, p.evaluatedAt, "sealed")
			}
		})
	case 9:
		add(encodeDirectRecord(open), func() {
			if p.isUndecided() {
				m.charge(p, p.evaluatedAt, "signed")
			} else if p.state == "sealed" {
				p.state = "signed"
			}
		})
	case 10:
		add(encodeObjection(open, operator), func() { m.applyAbort(p, operator, evaluationCount) })
	default:
		add(logformat.AppendSeal(nil, newSeal(open)), func() { m.applySeal(p, evaluationCount) })
	}
}

func describeRounds(l *Ledger) map[string]record.PinState {
	pins := make(map[string]record.PinState)
	for _, round := range l.ListRounds() {
		for position := range round.GetPinned().All() {
			pin := round.GetPin(position)
			pins[pin.GetPayment().Record.RequestID] = pin.GetState()
		}
	}
	return pins
}

func (s *simulation) checkPins() {
	expected := make(map[string]record.PinState)
	for _, p := range s.model.payments {
		if p.pin != record.PinNone {
			expected[p.request.RequestID] = p.pin
		}
	}
	expectEqual(s.t, "pins", describeRounds(s.mirror), expected)
}

func TestDirectRoundsMatchModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	seenEnds := make(map[string]bool)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			s, lastPins := newSimulation(t, 1000+seed), make(map[*modelPayment]record.PinState)
			s.hasScopedCaps, s.hasDirectRounds = seed%2 == 0, true
			for range 250 {
				s.run(1)
				s.checkPins()
				for _, p := range s.model.payments {
					if last := lastPins[p]; last != record.PinNone && p.pin == record.PinNone {
						seenEnds[fmt.Sprint(last, " ", p.state)] = true
					}
					lastPins[p] = p.pin
				}
			}
			s.checkLists()
		})
	}
	for _, end := range []string{"1 signed", "1 sealed", "2 signed", "2 sealed", "2 signing", "2 approved", "2 agent_revoked", "3 sealed", "3 signer_disagreement"} {
		if !seenEnds[end] {
			t.Errorf("no pin had the end %q; the seeds reached %q", end, slices.Sorted(maps.Keys(seenEnds)))
		}
	}
}

// sendDirectPayment leaves its payment in any state of a direct round.
func (h recoveryHistory) sendDirectPayment() {
	line := h.drawLineWithWallet()
	body := h.newPayment(line.Wallet, line.RequestID, h.IntN(2), line.Amount/2+1)
	p := h.applyWithRound(h.sign(agent1, "PUT", "/wallets/"+line.Wallet+"/payments/"+line.RequestID, body))
	if p == nil || !p.Pin.IsUndecided() {
		return
	}
	h.apply(pick(h.Rand, nil, nil, encodeClose(p), append(encodeClose(p), h.encodeVoidByThree(p)...), encodeSealRound(p, h.drawSum()), encodeDirectRecord(p)))
}

// drawSum has the R of a result of drawLine.
func (h recoveryHistory) drawSum() logformat.Sum {
	return logformat.Sum{R: h.drawLine().TransactionID[:32]}
}

func (h recoveryHistory) drawVotes() (votes []logformat.SealRound) {
	for _, p := range h.ListOpenPayments() {
		if p.Pin != nil && h.IntN(4) > 0 {
			votes = append(votes, newSealRound(p, h.drawSum(), h.drawSum()))
		}
	}
	return votes
}

func TestRandomRecoveriesDecideEveryRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := recoveryHistory{newEmptyFixture(t, seed), rand.New(rand.NewPCG(seed, 3)), seed%2 == 0}
			h.expect(h.call(platform, "PUT", "", newBusinessPolicy()), "ok")
			for range 40 {
				switch choice := h.IntN(12); choice {
				case 0, 1:
					if choice == 0 {
						h.applyRandomRecovery()
					} else {
						h.recoverWithoutFreeze(h.drawVotes(), 1, 2, 3)
					}
					expectEqual(t, "undecided rounds", len(h.ListUndecidedRounds()), 0)
				case 2, 3:
					if h.mayHaveLostPayments(h.store.LoadBusiness("acme")) {
						h.sendRandomList()
					}
				case 4:
					h.advance(pick(h.Rand, time.Second, 6*time.Minute, 23*time.Hour))
				default:
					h.sendDirectPayment()
				}
				h.expectImportableState()
			}
		})
	}
}

// FuzzApplyDirectRounds checks that any entry leaves pins that a restarted replica loads, and that a recovery imports.
func FuzzApplyDirectRounds(f *testing.F) {
	recording := newFixture(f)
	open, closed, voided, sealed := recording.pinPayment("open", 1), recording.pinPayment("closed", 2), recording.pinPayment("voided", 3), recording.pinPayment("sealed", 4)
	recording.voidByThree(voided)
	recording.apply(append(encodeClose(closed), encodeSealRound(sealed, newInventedSum(1), newDirectSum(sealed))...))
	for _, p := range []*Payment{open, closed, voided, sealed} {
		for _, commands := range [][]byte{
			encodeClose(p, 4), recording.encodeVoidByFour(p), recording.encodeVoidByThree(p), encodeSealRound(p, newDirectSum(p)),
			encodeDirectRecord(p), encodeObjection(p, 1), logformat.AppendSeal(nil, newSeal(p)),
		} {
			f.Add(commands, uint16(1000))
		}
	}
	f.Add(slices.Concat(recording.encodePayment("a", 1), recording.encodePayment("b", 1), encodeOpenRound(1, 0, 2)), uint16(0))
	f.Add(logformat.AppendFailure(nil, newFailure(*sealed.Seal, 0)), uint16(0))
	baseDisk := memorydisk.New()
	base := openLedger(baseDisk.State(), NoObserver{}, 0)
	for i, entry := range recording.entries {
		must(0, errors.Join(base.Apply(uint64(i+1), entry), base.Flush()))
	}
	f.Fuzz(func(t *testing.T, commands []byte, delaySeconds uint16) {
		diskState := baseDisk.Clone().State()
		l := openLedger(diskState, NoObserver{}, 1)
		now := l.GetHead().Time + 1000*int64(delaySeconds)
		must(0, errors.Join(l.Apply(l.GetHead().Index+1, logformat.EncodeEntry(now, commands)), l.Flush(), checkDerivedState(l)))
		reopened := openLedger(diskState, NoObserver{}, 1)
		expectEqual(t, "pins", describeRounds(reopened), describeRounds(l))
		getBudget := func(l *Ledger) api.Budget { return must(l.GetWallet(admin1.key, "acme", "w", now)).Budget }
		expectEqual(t, "budget", getBudget(reopened), getBudget(l))
	})
}
