package signer

import (
	"crypto/sha256"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// This file has the signer's part of the rules of package vote.

// ComputeRoundID returns the ID of the direct round of request, which is equal for its three signers. The hash covers
// their nonce commitments, and so determines each member's R (rule 1).
func ComputeRoundID(request *peerproto.SignRequest) logformat.RoundID {
	header := request.Seeds.Append(append(make([]byte, 0, 1024), "cuvane-direct-round-v1\n"...))
	header = codec.AppendUvarints(header, request.Index, uint64(request.GetScheme()), uint64(request.Signers), uint64(len(request.Members)))
	for i := range request.Members {
		member := &request.Members[i]
		header = append(codec.AppendUvarints(header, uint64(member.Payment), uint64(member.KeyBatch)), member.Tag[:]...)
	}
	hash, id := sha256.New(), logformat.RoundID{Index: request.Index}
	//guard:effect I3 TestRoundIDCoversAllThatTheSignersShare
	hash.Write(header)
	//guard:effect I3 TestRoundIDCoversAllThatTheSignersShare
	hash.Write(request.Parameters)
	hash.Sum(id.Hash[:0])
	return id
}

// isTooLate reports whether r is direct, and an ordinary reservation would have expired by now. No expiry affects a pinned
// payment, so a share after an outage would sign outdated bytes.
func (r *Round) isTooLate(evaluation *ledger.Evaluation, validUntil int64) bool {
	return r.Request.IsDirect && (r.confirmedTime >= evaluation.Time+ledger.SigningTimeout || validUntil != 0 && r.confirmedTime >= validUntil)
}

// isAllowedByPin reports whether this operator may answer for a pinned payment, at position of round. In an ordinary round
// the log must have named it, and it objects only after the Void (rules 6 and 10).
func (s *ShardSigner) isAllowedByPin(round *Round, position int, payment *ledger.Payment) bool {
	if pin := payment.Pin; round.Request.IsDirect {
		//guard:require I1 TestDirectRequestNeedsItsOwnUndecidedPinInTime
		return pin.IsUndecided() && pin.GetRound().ID == round.id && int(pin.GetPosition()) == position && !round.isTooLate(payment.Evaluation, payment.ValidUntil)
	}
	//guard:require I1 sim.TestSignerOfTheSecondRoundHoldsItsObjectionBack only=holdsObjectionBack group=held-objection
	return s.isNamedByClose(payment.Pin) && !s.holdsObjectionBack(payment)
}

func (s *ShardSigner) isNamedByClose(pin *ledger.Pin) bool {
	//guard:require I1 TestOrdinaryRoundOfAPinnedPaymentNeedsACloseThatNamesTheSigner
	return pin.GetState() != record.PinOpen && pin.GetNamedSigners().Contains(s.signer.config.Self.Operator())
}

func (s *ShardSigner) holdsObjectionBack(payment *ledger.Payment) bool {
	request := payment.Evaluation.Request
	return payment.Pin.IsUndecided() && s.signer.config.Rules.FindMatch(request.Business, request.Wallet, &payment.Evaluation.Intent) != ""
}

// awaitsPins reports whether an ordinary round has a pinned member that this operator can answer for only after a later entry.
func (s *ShardSigner) awaitsPins(waiting *waitingRequest) (isWaiting bool) {
	if waiting.IsDirect || waiting.Members[0].Payment == 0 {
		return false
	}
	isLogTimeNear := isEvaluationNear(s.ledger.GetHead().Time, s.signer.config.Clock.GetWallTime())
	for _, member := range waiting.Members {
		switch payment := s.ledger.GetOpenPayment(member.Payment); {
		case payment == nil || !payment.Pin.HoldsReservation():
		//guard:reject I1 sim.TestSignerOfTheSecondRoundHoldsItsObjectionBack group=held-objection
		case s.holdsObjectionBack(payment):
			s.sendNotice(waiting)
			return true
		case !s.isNamedByClose(payment.Pin) || payment.Pin.GetState() == record.PinVoided && !isLogTimeNear:
			isWaiting = true
		}
	}
	return isWaiting
}
