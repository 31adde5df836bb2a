package sim

import (
	"bytes"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file holds a reference's ledger against the rules of direct rounds in package vote. It derives from each entry's
// commands which changes of a pin they justify.

// roundMember identifies one member of a direct round.
type roundMember struct {
	round    logformat.RoundID
	position logformat.Position
}

// trackedPin is the history of one pinned payment.
type trackedPin struct {
	roundMember
	payment    logformat.PaymentID
	evaluation *ledger.Evaluation
	signers    cluster.OperatorSet
	keys       logformat.SigningKeys
	// head is the hash after the round's entry.
	head  [32]byte
	state record.PinState
	// namedSigners may object.
	namedSigners cluster.OperatorSet
	// closeIndex is that of the first Close, and voteEndIndex that of the entry after which no rule needs the votes.
	closeIndex, voteEndIndex uint64
	// voidSignerCount is 3 or 4 after a Void.
	voidSignerCount int
	// final is the payment's final answer, and returnedSignature the first that a client has received.
	final             *api.Payment
	returnedSignature []byte
	memberMessages
}

func (p *trackedPin) isUndecided() bool {
	return p.state == record.PinOpen || p.state == record.PinClosed
}

func (p *trackedPin) deriveMaskDigest() [32]byte {
	return p.keys.DeriveDirectMaskDigest(&p.evaluation.Digest, &p.round.Hash, p.position)
}

// pinTracker is the part of a reference that follows pins.
type pinTracker struct {
	pins         map[logformat.PaymentID]*trackedPin
	pinsByMember map[roundMember]*trackedPin
	// currentPins holds those whose state is not record.PinNone, and those that the entry being applied has ended.
	currentPins []*trackedPin
	// commands are those of the entry being applied.
	commands []logformat.Command
}

func listCommands[C any](commands []logformat.Command) (matches []*C) {
	for _, command := range commands {
		if match, isMatch := command.(*C); isMatch {
			matches = append(matches, match)
		}
	}
	return matches
}

func (r *reference) failPin(pin *trackedPin, format string, arguments ...any) {
	r.world.fail("payment %q, at position %d of the direct round of index %d in shard %d: "+format,
		append([]any{pin.evaluation.Request.RequestID, pin.position, pin.round.Index, r.shard}, arguments...)...)
}

// findPin returns the pin that the payment with requestID has had, or nil.
func (r *reference) findPin(wallet, requestID string) *trackedPin {
	for _, pin := range r.pins {
		if request := pin.evaluation.Request; request.RequestID == requestID && request.Wallet == wallet {
			return pin
		}
	}
	return nil
}

// checkLeaderWaits precedes the application of an entry. Honest leaders hold back log time (rule 3) and promotions (rule 11).
func (r *reference) checkLeaderWaits(commands []byte, isPromotion bool) {
	timestamp, _ := logformat.ReadEntryTimestamp(commands)
	for _, pin := range r.currentPins {
		if !pin.isUndecided() || r.world.listDishonestOperators() != 0 {
			continue
		}
		if isPromotion {
			r.failPin(pin, "early promotion: index %d promotes a voter while the round is undecided", len(r.entries))
		}
		if start := pin.evaluation.Time; timestamp >= min(policy.GetNextMidnight(start), start+ledger.SigningTimeout) {
			r.failPin(pin, "late timestamp: index %d has timestamp %d, and the undecided round has %d", len(r.entries), timestamp, start)
		}
	}
}

// trackPin requires rule 3's conditions of a payment whose pin is new. A pin counts as a seal for I5.
func (r *reference) trackPin(payment *ledger.Payment) {
	if r.pins[payment.ID] != nil {
		return
	}
	round, stored := payment.Pin.GetRound(), &payment.Record
	pin := &trackedPin{
		roundMember: roundMember{round.ID, payment.Pin.GetPosition()}, payment: payment.ID, evaluation: payment.Evaluation,
		signers: round.Signers, namedSigners: round.Signers, keys: payment.Pin.GetKeys(), state: record.PinOpen,
	}
	_, hasExpiry := payment.Wallet.Policy.AgentExpiry[stored.Agent]
	isOpened := slices.ContainsFunc(listCommands[logformat.OpenRound](r.commands), func(opening *logformat.OpenRound) bool {
		return opening.Hash == round.ID.Hash && opening.Signers == round.Signers && opening.Signers.IsQuorum() && opening.Seeds == pin.keys.Seeds
	})
	switch head := r.ledger.GetHead(); {
	case !isOpened || round.ID.Index != head.Index || r.pinsByMember[pin.roundMember] != nil:
		r.failPin(pin, "invalid pin: index %d has no OpenRound with that position free", head.Index)
	case r.firstIndexes[payment.ID] != head.Index || pin.evaluation.Index != head.Index:
		r.failPin(pin, "invalid pin: its first evaluation was at index %d", r.firstIndexes[payment.ID])
	case stored.Withdrawal != nil || stored.ApprovalsRequired > 0 || hasExpiry:
		r.failPin(pin, "invalid pin: it is a withdrawal, needs an approval, or has an agent with an expiry")
	case pin.keys.Seeds.Epoch != r.ledger.GetManifest().Epoch:
		r.failPin(pin, "invalid pin: its seeds are of epoch %d", pin.keys.Seeds.Epoch)
	}
	r.pins[pin.payment], r.pinsByMember[pin.roundMember], r.currentPins = pin, pin, append(r.currentPins, pin)
	r.world.coverage["pin"]++
	r.world.logger.Debug("pinned", "shard", r.shard, "request", stored.RequestID, "index", round.ID.Index, "signers", formatOperators(pin.signers))
	r.checkSealedPolicy(payment)
}

func (r *reference) noteCloses(pin *trackedPin) {
	for _, closing := range listCommands[logformat.CloseRound](r.commands) {
		if closing.Round == pin.round && closing.Members.Contains(pin.position) {
			if pin.namedSigners |= closing.Signers; pin.state == record.PinOpen && pin.closeIndex == 0 {
				pin.closeIndex = uint64(len(r.entries))
			}
		}
	}
}

// updatePin requires the entry being applied to justify the state in which the ledger has reported payment.
func (r *reference) updatePin(pin *trackedPin, payment *ledger.Payment) {
	r.noteCloses(pin)
	reported, isFinal := payment.Pin.GetState(), payment.Phase == record.PhaseFinal
	r.world.logger.Debug("pin changed", "shard", r.shard, "request", payment.Record.RequestID, "index", len(r.entries), "state", reported, "phase", payment.Phase)
	switch {
	case len(listCommands[logformat.Recovery](r.commands)) > 0:
		r.world.coverage["pin decided by a recovery"]++
		pin.state = reported
	case pin.isUndecided():
		r.updateUndecidedPin(pin, payment)
	}
	if pin.state == record.PinVoided && (isFinal || reported != record.PinVoided) {
		r.endVoidedPin(pin, payment)
	}
	if isFinal {
		pin.state, pin.final = record.PinNone, payment.Describe()
		r.checkReturnedSignature(pin)
	}
	if pin.voteEndIndex == 0 && (pin.state == record.PinNone || pin.state == record.PinVoided) {
		pin.voteEndIndex = uint64(len(r.entries))
	}
}

// updateUndecidedPin allows only a Close, a Record, a Seal of the round's sums and a Void (rule 3).
func (r *reference) updateUndecidedPin(pin *trackedPin, payment *ledger.Payment) {
	reported, stored := payment.Pin.GetState(), &payment.Record
	isSigned := payment.Phase == record.PhaseFinal && stored.Status == api.StatusSigned
	switch {
	case isSigned || reported == record.PinSealed:
		r.checkDirectCharge(pin, payment)
		pin.state = record.PinSealed
	case payment.Phase == record.PhaseSigning && payment.Pin.IsUndecided():
		if payment.Evaluation.Digest != pin.evaluation.Digest || reported == record.PinClosed && pin.closeIndex == 0 || reported < pin.state {
			r.failPin(pin, "undecided pin changed: it was evaluated again, or has state %d without a command for that", reported)
		}
		if reported != pin.state {
			r.world.coverage["Close"]++
		}
		pin.state = reported
	default:
		r.checkVoid(pin, reported == record.PinVoided || stored.Status == api.StatusFailed)
	}
}

func (r *reference) checkDirectCharge(pin *trackedPin, payment *ledger.Payment) {
	stored, decidedAt := &payment.Record, pin.evaluation.Time
	if now := r.ledger.GetHead().Time; now >= policy.GetNextMidnight(decidedAt) {
		decidedAt = now
	}
	if payment.Evaluation.Digest != pin.evaluation.Digest || stored.Signers != pin.signers || stored.DecidedAt != decidedAt {
		r.failPin(pin, "wrong charge: it has signers %s and time %d, expected its round's evaluation, signers %s and time %d",
			formatOperators(stored.Signers), stored.DecidedAt, formatOperators(pin.signers), decidedAt)
	}
	if payment.Phase == record.PhaseFinal {
		r.world.coverage["direct Record"]++
		return
	}
	if !slices.ContainsFunc(listCommands[logformat.SealRound](r.commands), func(seal *logformat.SealRound) bool { return seal.Round == pin.round }) {
		r.failPin(pin, "undecided pin changed: it is sealed without a SealRound")
	}
	if r.world.coverage["direct Seal"]++; len(payment.Seal.ListSums()) > 1 {
		r.world.coverage["direct Seal of several sums"]++
	}
}

// countVoidSignatures returns the most authentic signatures of at least minLevel that one of the entry's Voids has for pin.
func (r *reference) countVoidSignatures(pin *trackedPin, minLevel logformat.VoidLevel) (largest int) {
	for _, void := range listCommands[logformat.VoidRound](r.commands) {
		count := 0
		for i, signature := range void.Signatures {
			if void.Round == pin.round && signature.Level >= minLevel && signature.Members.Contains(pin.position) &&
				signature.IsAuthentic(r.ledger.GetManifest(), cluster.Operator(i+1), r.ledger.MakeVoidSubject(pin.round)) {
				count++
			}
		}
		largest = max(largest, count)
	}
	return largest
}

// checkVoid is rules 6 and 7.
func (r *reference) checkVoid(pin *trackedPin, isByThree bool) {
	level, name := logformat.VoidApplied, "Void by four"
	if pin.state, pin.voidSignerCount = record.PinNone, cluster.Threshold+1; isByThree {
		pin.state, pin.voidSignerCount, level, name = record.PinVoided, cluster.Threshold, logformat.VoidCleared, "Void by three"
	}
	if count := r.countVoidSignatures(pin, level); count < pin.voidSignerCount || pin.closeIndex == 0 {
		r.failPin(pin, "undecided pin changed: it has left its round with %d signatures of level %d, and a Close at index %d", count, level, pin.closeIndex)
	}
	if r.world.coverage[name]++; pin.returnedSignature != nil {
		r.failPin(pin, "second signature: a %s follows a returned signature", name)
	}
	r.checkVoidRoundStaysClosed(pin)
}

// endVoidedPin is rule 8, and the end of rule 10.
func (r *reference) endVoidedPin(pin *trackedPin, payment *ledger.Payment) {
	stored, request := &payment.Record, pin.evaluation.Request
	isAborted := slices.ContainsFunc(listCommands[logformat.Abort](r.commands), func(abort *logformat.Abort) bool {
		return abort.Payment == pin.payment && pin.namedSigners.Contains(abort.Objector)
	})
	switch pin.state = record.PinNone; {
	case payment.Evaluation.Digest != pin.evaluation.Digest:
		r.failPin(pin, "voided pin changed: it was evaluated again")
	case payment.Phase == record.PhaseSealed && payment.Seal.Direct == nil && stored.DecidedAt == r.ledger.GetHead().Time:
		r.world.coverage["Seal after a Void by three"]++
	case isAborted && stored.Status == api.StatusFailed, isAborted && stored.Status == api.StatusRefused && !request.IsAuthentic(r.world.credentials.clusterID):
		r.world.coverage["Abort after a Void by three"]++
	default:
		r.failPin(pin, "voided pin changed: it has phase %d, status %s and time %d, expected an ordinary Seal at the current time, or a failure by a named signer's Abort",
			payment.Phase, stored.Status, stored.DecidedAt)
	}
}

// finishPins follows the application of an entry, before which the manifest in force had previousEpoch.
func (r *reference) finishPins(previousEpoch api.KeyEpoch) {
	for _, round := range r.ledger.ListChangedRounds() {
		for position := range round.GetPinned().All() {
			r.trackPin(round.GetPin(position).GetPayment())
			r.checkNoVerdict(r.pinsByMember[roundMember{round.ID, position}])
		}
	}
	head := r.ledger.GetHead()
	for _, pin := range r.currentPins {
		if pin.round.Index == head.Index {
			pin.head = head.Hash
		}
		if pin.state == record.PinNone || pin.state == record.PinSealed {
			continue
		}
		r.noteCloses(pin)
		payment, isClosed := r.ledger.GetOpenPayment(pin.payment), pin.closeIndex > pin.round.Index
		if payment == nil || payment.Pin.GetState() != pin.state || isClosed && pin.state == record.PinOpen {
			r.failPin(pin, "unreported pin: the ledger has not reported a change of state %d, or has ignored a Close at index %d", pin.state, pin.closeIndex)
		}
		if pin.isUndecided() && r.ledger.GetManifest().Epoch != previousEpoch {
			r.failPin(pin, "early switch: index %d switches the key epoch", head.Index)
		}
	}
	r.currentPins = slices.DeleteFunc(r.currentPins, func(pin *trackedPin) bool { return pin.state == record.PinNone })
}

// checkNoVerdict requires that no replica would sign a receipt for a pinned payment (rule 3).
func (r *reference) checkNoVerdict(pin *trackedPin) {
	request := pin.evaluation.Request
	for _, isFailure := range []bool{false, true} {
		_, isFound, err := r.ledger.LookUpVerdict(&peerproto.VerdictKey{Business: request.Business, Wallet: request.Wallet, RequestID: request.RequestID, IsFailure: isFailure})
		if mustSucceed(err); isFound {
			r.failPin(pin, "early receipt: it has a verdict while it is pinned")
		}
	}
}

// noteSignature takes a signature that a client has received.
func (m *monitor) noteSignature(p *payment, signature []byte) {
	if m.references == nil {
		return
	}
	committed := m.references[p.wallet.business.shard]
	if pin := committed.findPin(p.wallet.name, p.requestID); pin != nil && pin.returnedSignature == nil {
		pin.returnedSignature = signature
		committed.checkReturnedSignature(pin)
	}
}

// checkReturnedSignature requires the log to end a payment with the signature that a client has, even if that never asks again (P3).
func (r *reference) checkReturnedSignature(pin *trackedPin) {
	if pin.final != nil && pin.returnedSignature != nil && !bytes.Equal(pin.final.Signature, pin.returnedSignature) {
		r.failPin(pin, "second signature: a client has signature %x, and the log has status %s with signature %x", pin.returnedSignature, pin.final.Status, pin.final.Signature)
	}
}
