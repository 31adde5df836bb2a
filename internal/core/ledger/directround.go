package ledger

import (
	"bytes"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file has the transitions of a pin, under rule.DirectRounds. Package vote states the rules that it cites.
//
//	none   → open            OpenRound, in the entry that creates the payment
//	open   → closed          CloseRound
//	closed → none, voided    VoidRound with four signatures, or with three cleared ones
//	open, closed → sealed    SealRound, or a Recovery with a vote
//	open, closed → none      Record
//	voided → none            Seal or Abort
//
// A pinned payment is a reservation in record.PhaseSigning that has no deadline and is never evaluated again.

// voidThreshold is the number of signatures that have an honest operator in common with any cluster.FastThreshold votes.
const voidThreshold = cluster.FastThreshold

// noteCreatedPayment takes the payment that the entry's latest payment request has created.
func (l *Ledger) noteCreatedPayment(p *Payment) { l.createdPayments[len(l.createdPayments)-1] = p }

func hasAgentExpiry(w *state.Wallet, agent api.Key) bool {
	return w.Policy.GetAgentExpiry(agent) != math.MaxInt64
}

// canPin is the condition of rule 3 for p, which the entry being applied has created.
func (l *Ledger) canPin(p *Payment, keys logformat.SigningKeys) bool {
	//guard:reject I3 TestOnlyAFirstEvaluationThatSignsIsPinned TestRequestHasOnePosition
	if p.Phase != record.PhaseSigning || !p.HasFirstEvaluation() || p.Pin != nil {
		return false
	}
	//guard:reject I5 TestEditBetweenARequestAndItsRoundPreventsThePin TestAgentWithAnExpiryGetsNoPin
	if !l.IsCurrent(p) || l.isRestricted(p) || hasAgentExpiry(p.Wallet, p.Record.Agent) {
		return false
	}
	//guard:reject I1 TestInternalTransferIsNeitherPredictedNorPinned
	if p.Record.GetPayeeWallet() != "" { // Its seal checks the target again.
		return false
	}
	_, isUsable := l.LocateKey(p.Evaluation, keys)
	//guard:require K4 TestPinNeedsKeysOfTheEpochInForce
	return isUsable && keys.Seeds.Epoch == l.store.Manifest.Epoch
}

func (l *Ledger) applyOpenRound(command *logformat.OpenRound) {
	id := logformat.RoundID{Index: l.meta.Head.Index, Hash: command.Hash}
	// One Void would fit two rounds with one ID.
	//guard:reject I3 TestMalformedOpenRoundPinsNothing
	if !command.Signers.IsQuorum() || l.rounds.byID[id] != nil {
		return
	}
	var round *Round
	for position, member := range command.Members {
		if uint64(member.Ordinal) >= uint64(len(l.createdPayments)) {
			continue
		}
		p := l.createdPayments[member.Ordinal]
		if p == nil || !l.canPin(p, logformat.SigningKeys{Seeds: command.Seeds, KeyBatch: member.KeyBatch}) {
			continue
		}
		if round == nil {
			round = state.NewRound(id, l.meta.Head.Time, command.Signers, command.Seeds, len(command.Members))
			l.rounds.add(round)
			l.rounds.markChanged(round, id.Index)
		}
		// This is all that attachPayment does differently for a pin. The entry has already marked p as dirty.
		l.deadlines.remove(p)
		round.AddPin(p, logformat.Position(position), member.KeyBatch)
		p.PublishSeal()
	}
	l.verdicts = round.GetPinned().Append(append(l.verdicts, verdictPins))
}

// setPinState changes the pin of p, which must have one. If that starts or ends the pinned state, p must be released.
func (l *Ledger) setPinState(p *Payment, pinState record.PinState) {
	l.rounds.markChanged(p.Pin.GetRound(), l.meta.Head.Index)
	p.Pin.SetState(pinState)
}

// movePin changes the pin of a payment that stays in record.PhaseSigning.
func (l *Ledger) movePin(p *Payment, pinState record.PinState) {
	l.releasePayment(p)
	l.verdicts = append(l.verdicts, verdictPin, byte(pinState), byte(p.Pin.GetNamedSigners()))
	l.setPinState(p, pinState)
	l.enterPhase(p, record.PhaseSigning)
	p.PublishSeal()
}

func (l *Ledger) applyCloseRound(command *logformat.CloseRound) {
	round := l.FindRound(command.Round)
	for position := range (round.GetPinned() & command.Members).All() {
		pin := round.GetPin(position)
		if pinState := pin.GetState(); pinState == record.PinOpen || command.Signers&^pin.GetNamedSigners() != 0 {
			pin.AddNamedSigners(command.Signers)
			l.movePin(pin.GetPayment(), max(pinState, record.PinClosed))
		}
	}
}

func (l *Ledger) applyVoidRound(command *logformat.VoidRound) {
	round := l.FindRound(command.Round)
	named := round.GetPinned() & command.FindSignedMembers(logformat.VoidApplied, cluster.Threshold)
	if named == 0 {
		return
	}
	void, subject := *command, l.MakeVoidSubject(command.Round)
	for operator := range cluster.AllOperators.All() {
		//guard:require I3 TestVoidNeedsFourSignaturesOrThreeClearedOnes
		isAuthentic := void.Signatures[operator-1].IsAuthentic(l.store.Manifest, operator, subject)
		if !isAuthentic {
			void.Signatures[operator-1] = logformat.VoidSignature{}
		}
	}
	byFour, byThree := void.FindSignedMembers(logformat.VoidApplied, voidThreshold), void.FindSignedMembers(logformat.VoidCleared, cluster.Threshold)
	for position := range named.All() {
		switch p := round.GetPin(position).GetPayment(); {
		//guard:reject I3 TestVoidNeedsAClosedMember
		case p.Pin.GetState() != record.PinClosed:
		//guard:require I3 TestVoidNeedsFourSignaturesOrThreeClearedOnes
		case byFour.Contains(position):
			l.movePin(p, record.PinNone)
			//guard:effect I5 TestVoidByFourLeavesAnOrdinaryReservation
			l.expireIfOverdue(p)
		//guard:require I3 TestVoidNeedsFourSignaturesOrThreeClearedOnes
		case byThree.Contains(position):
			l.movePin(p, record.PinVoided)
		}
	}
}

func (l *Ledger) applySealRound(command *logformat.SealRound) {
	round := l.FindRound(command.Round)
	for _, member := range command.Members {
		//guard:require I3 TestSealRoundNeedsAnUndecidedMember
		if round.GetUndecided().Contains(member.Position) {
			l.sealWithSums(round.GetPin(member.Position).GetPayment(), member.Sums, record.PhaseSealed)
		}
	}
}

// sealWithSums charges an undecided payment, and moves it to phase, which has a seal. sums must not be empty.
func (l *Ledger) sealWithSums(p *Payment, sums []logformat.Sum, phase record.Phase) {
	otherSums := slices.Clone(sums[1:])
	for i := range otherSums {
		otherSums[i].R = bytes.Clone(otherSums[i].R)
	}
	l.releasePayment(p)
	p.InlineSeal = p.Pin.MakeSeal(logformat.Sum{R: p.CopyBytes(sums[0].R, nil), Masked: sums[0].Masked}, otherSums)
	//guard:effect I10 TestSealRoundSealsWithAllItsSums
	p.SealIndex = l.meta.Head.Index
	p.Seal, p.Pin.ChargeTime = &p.InlineSeal, l.chargeDirectRound(p)
	l.setPinState(p, record.PinSealed)
	l.enterPhase(p, phase)
}

// chargeDirectRound charges a released, undecided payment, and returns the result of chargePayment. The answer has named the
// time of the round's entry, but no past day is charged.
func (l *Ledger) chargeDirectRound(p *Payment) (chargeTime int64) {
	round := p.Pin.GetRound()
	decidedAt := round.Time
	//guard:reject I4 TestPinnedPaymentChargesNoPastDay
	//guard:require I7 TestLateRecordLeavesTheNextDayAndMinuteFree
	if now := l.meta.Head.Time; now >= policy.GetNextMidnight(decidedAt) {
		decidedAt = now
	}
	return l.chargeSignedPayment(p, round.Signers, decidedAt)
}

// isObjectionIgnored is the ledger's part of rule 10, for a payment in record.PhaseSigning.
func isObjectionIgnored(p *Payment, objector cluster.Operator) bool {
	//guard:reject I3 TestAbortWaitsForTheVoid
	if p.Pin.IsUndecided() {
		return true
	}
	//guard:reject I7 TestOnlyANamedSignerObjectsToAVoidedPayment only=Contains
	return p.Pin.HoldsReservation() && !p.Pin.GetNamedSigners().Contains(objector)
}

// failVoidedPayment ends a detached payment whose direct round may have opened for two dishonest operators (rule 8).
func (l *Ledger) failVoidedPayment(p *Payment, reason *policy.Refusal) {
	l.chargeSignedPayment(p, p.Pin.GetRound().Signers, l.meta.Head.Time)
	p.Record.Status, p.Record.Refusal = api.StatusFailed, reason
	l.finishPayment(p)
}

// getChargeTime returns the result of chargePayment for an open payment with a seal.
func getChargeTime(p *Payment) int64 {
	if p.Pin != nil {
		return p.Pin.ChargeTime
	}
	return p.Record.DecidedAt
}
